# The console

| Question | Options | Choice |
|---|---|---|
| Build | A framework needs Node.js for `go install`, or a committed bundle that nobody can review. Templates on the server would need cookies, and so a defence against forged requests, and a second path to each call. | ES modules as they are served, about 500 lines, with JSDoc types that `tsc` checks strictly. All data comes through the JSON gateway, so the console has no permission logic. |
| The token | `sessionStorage` would survive a reload, and be readable by any later script of that origin. | A variable. A reload logs out. |
| Keys and values as text | Escaping at each use can be forgotten. | Strings only become text nodes, and the policy's Trusted Types make any assignment of markup an error. Control and bidirectional characters are escaped. |
| Charts | A history on the members costs memory on each, and duplicates Prometheus. `/metrics` has histograms, but only of one member. | The page samples `status` and `usage` every 4 s, and not while it is hidden. Latency is therefore a mean, and not a percentile. |
| Differences | The changes call can carry values, but a page of 100 large ones is 150 MB. | Two reads for the change that is selected. A compacted one shows that error. |

With 200,000 keys, 20,000 leases and 100,000 watches under load, on a machine with a load average of 117, each view's first page took 130-315 ms in headless Chromium (one run).

The first screenshots showed a title that wrapped and moved one chart, and "0 ms" for a member without calls.

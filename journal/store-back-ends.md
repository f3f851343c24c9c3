# One contract for all store back ends

## Problem

A design review (by a model) found that a second provider could not be added safely:

- Ten production declarations or assertions named the S3 type. One was a type assertion, so any other back end would silently have skipped the check for a nested prefix.
- `Store` had five clock methods, which every decorator carried.
- Two packages each had a retry loop, and the S3 type called one itself.
- Connections, dates, metrics and the checks of response bodies were tied to the S3 type.
- The contract test ran only on S3, and not on the simulated store on which most tests rely.

## Decision

| Package under `objectstore` | Job |
|---|---|
| The root | The interfaces and errors, without requests |
| `storehttp`, `storeclock` | What back ends share |
| `s3` | One provider, imported only by `backends` and by the development store, which is an S3 server |
| `backends` | URL to back end |
| `retry` | One loop with two policies |
| `selftest` | Checks of a running store |
| `storetest` | The contract suite |

| Option | Result |
|---|---|
| Optional interfaces for a provider's checks | Rejected: that is the type assertion again. `Backend` has no optional method. |
| A `Clock()` method on `Store` | Rejected, although it changes fewer callers. A log in two buckets has two stores and one time. The cost is a `Clock` field beside each `Store`, whose omission only a test detects. |
| Capabilities that callers branch on, such as an inclusive start key | Rejected: each caller could overlook one, and lose data. Results are the same on all providers, and `Capabilities` states only their cost. |
| One retry policy | Rejected. Background work must outlast denied access, and a command must report it. Only the loop is shared, with the same delays as before. |
| Code for unordered pages and inclusive keys in `storehttp` | Left to the first back end that needs it. `CollectPages` already continues after a short or empty page, so a back end may drop keys from one. |
| A server-side copy in `Store` | Left to its first caller. Ranged GETs are already in the contract. |

Each of the two moves left the traces of simulation seeds 1 to 20 unchanged, apart from the sizes of checkpoint objects, which also vary between runs of one binary.

## The suite

Twelve checks apply to every `Store`, and 14 more to a back end with a server, six of them through a faulty gateway. They run on the simulated store, the development store, versitygw, MinIO and SeaweedFS.
`TestChecksDetectDefects` plants ten defects in a store, most from the documented behaviour of Azure, GCS and S3 Express, and requires a named check to fail for each.
Five defects were also planted once in the S3 back end, and each failed the expected check: any 404 as a vacant key, a short page as the end, the SDK's retries, no date from a 412, and any 200 as a stored object.

The suite found that MinIO ignores If-Match for a vacant key ([bug 6.28](bugs/6.28-late-rotation.md)), and that SeaweedFS creates a missing bucket for a PUT.
The suite has a named exception for each, and for the connections that MinIO closes after a 412.
Its first version ran 20 races one after another, and did not finish in 280 s on SeaweedFS, which takes 2 s for each loser. The races now run at once.

Not covered: a limit of one change a second for each key, as on GCS and R2. Some checks change a key faster than that, so a server with that limit needs pacing in the suite.

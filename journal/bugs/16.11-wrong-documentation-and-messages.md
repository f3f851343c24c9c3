# 16.11 Wrong documentation and messages

Status: fixed. Found by an independent model's check of 0.4. It followed the manual as a new user would.

| Error | State |
|---|---|
| security.md: no password for `settings`, no TLS flags for `user add`, no user `alice`. benchmarking.md: the port of `dev`. | Corrected |
| The chart's certificate fails for a port-forward and for `--cluster`; the image's directory is read-only | deploy.md gives the names and `--work-dir` |
| An etcd is called "an older release"; `history` after an import blames the member | The messages name both causes |
| `revert --undo` without `--prefix` gives no hint | Fixed: `TestUndoWithoutPrefixFlagNamesIt` |
| An invalid file is reported as `no Google credentials` | Fixed: `TestInvalidCredentialsFileIsNamed` |
| Pages contradict each other on wipes, shedding, outages, log stores, the cache, large writes and pins | They now state what the product does |
| leases-and-locks.md says that logins after a restart do not count toward a TTL, and security.md that they can outwait one | The first now names the bound of 2 minutes (by reading) |
| Differences from etcd 3.7.4: the errors of an anonymous empty Txn and UserGet, and of a password above 72 bytes; the order of RoleGet's permissions with equal keys | They are deliberate, and etcd-compatibility.md now lists them: `Unknown` hides bad input, and an anonymous Txn would cost a barrier. `TestLongPasswordIsInvalidArgument` in `tests/etcd` replaces the expected failure. |

# TLS files, log destinations and extreme flags

| Fault | Cause | Change | Other options |
|---|---|---|---|
| The proxy never reread `--cacert`; a byte order mark or an empty file made the proxy and the tools hang | They used etcd's `TLSInfo`, which accepts a file without certificates and then trusts nothing | `base/tlsfiles` reloads for members, the proxy and the tools | `VerifyConnection` with `InsecureSkipVerify` would serve any `tls.Config`, but its state has no server name for an IP address. gRPC credentials that build the configuration at each handshake keep Go's own verification. |
| The tools ignored `ETCDCTL_*` | | Those variables supply defaults, below the flags and `TAILRACE_*` | They do not count as a given flag, so that `ETCDCTL_ENDPOINTS` never turns `import` of a file into one of a running etcd. The proxy ignores them: on its host they name the proxy. |
| Members died of SIGPIPE | Go ends a process whose standard error has no reader. A full pipe or a frozen disk also blocked every goroutine that logged. | Services ignore the signal, and each destination has a queue of 4 MiB, which drops and counts beyond that | A synchronous write with a timeout loses fewer lines in a crash, but lets a slow destination delay every caller by that timeout. Tools stay synchronous, for pagers and prompts. |
| A proxy dialled itself | A member advertised `0.0.0.0` | Members advertise their host name in its place. The proxy compares each connected address with its own ports. | Comparing URLs misses names and other spellings of an address. |
| `--auth-token-ttl` and `--put-budget` panicked | Overflow | Upper bounds. A test starts `serve` and `proxy` with extreme values of every numeric flag, also of later ones. | One bound on all durations would refuse a retention that means "for ever" and works. |

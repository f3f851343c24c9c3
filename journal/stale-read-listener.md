# A listener of the proxy on which every read is stale

CoreDNS took 32 ms for a name and 78 ms for an absent one, against 0.9 and 1.6 ms on etcd, and cannot ask for serializable reads.

- **A list of allowed calls**, not of refused ones: Range, RangeStream, Watch, Authenticate, MemberList, Status and the health check. A later write method is refused by default.
  Transactions are refused even if they only read, so that a comparison is never decided on stale state.
- **No cache in the proxy.** It would need each caller's permissions and its own memory budget, and a member already answers in about 0.1 ms.
- **`hasleader` is dropped from ranges**, since a member would refuse them in an outage. A watch keeps it: its caller asks to learn of the outage.
- **Leaving a lagging member.** A stale read waits for the highest revision that the proxy has seen. With `--zone` and one member in that zone, that is the member's own
  revision for ever. So the proxy makes one default read a second while the listener has reads, and none while it is idle. With the member cut off from
  peers and store, reads had the newest write after 2.2 s (`TestStaleReadListenerLeavesALaggingMember`).
  A watch of all keys would be prompter, but needs a permission that the proxy does not have.

# Peer links by default

Members listened for peers on loopback, so on separate machines they ran unlinked. No log line, `/readyz` or `status` showed it.
That is not only slower. With a gateway that dropped `If-None-Match` for 2 s while three members of `83d10da` wrote:

| Setup | Runs that lost a write or repeated a revision |
|---|---|
| No links | 15 of 15 |
| No links, and a read after each PUT | 10 of 15 |
| Links | 0 of 15 |

| Option | Verdict |
|---|---|
| Refuse writes without links | A dead peer looks like a partitioned one, so that needs a quorum. |
| Refuse to start on loopback beside a member of another host | It breaks running deployments at their upgrade. |
| Listen on a wildcard | It opens the port on public interfaces too, and leaves no address to advertise. |
| The address of the host name, or of the default route | The first is often loopback, and the second often public. |
| The local address of the connection to the store | **Chosen.** All members reach the store, so it is the likeliest network that they share. |

The address comes from the real connection, through `httptrace`, so it is right behind an HTTP proxy, and needs nothing from a back end.
The port is 2380, because a firewall needs a fixed one; a second member on the host takes a free one. On loopback the port is always a free one,
as before, so that a local etcd keeps its own.

A store on loopback, such as a sidecar gateway, still leaves members unlinked. So a link that has failed for 10 s is logged with its error, and is in the
member's record for `status`. Comparing the size of the group with the live members would have needed no new field, but names neither the peer nor the direction.
A killed member shows as a missing link until its record expires.

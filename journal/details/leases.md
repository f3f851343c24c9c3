# Leases

## When a lease expires

A lease can expire late, but never before its TTL. Its *renewer* is the member process that proposed its last grant or renewal.
The lease ends at the first of these times:

| Member | Expires the lease |
|---|---|
| The renewer | At its TTL |
| Any other, or a renewer whose client [may have left](#when-the-renewer-waits) | One *failover period* after its TTL (`--lease-failover-period`, 20 s), or one minute after it while any member [lags](#while-members-lag) |
| The same, after its own start | Not before it has served for the [*reconnect period*](#after-a-start) (`--lease-reconnect-period`, 150 s) |

[Interruptions](#interruptions) do not count toward these times, nor do up to 10 minutes of a lag of most members count toward the failover period. The expiry itself takes 0.5 to 1 s, or more on a slow store.
Members other than the renewer take turns 0.4 s apart, so those that are down add up to 1.6 s.

So a lock with a TTL of 10 s is free 11 s after its holder dies, and 31 s after it if the holder's member dies too.
After a restart of all members, it is free 151 s after the first one serves. Revoking the lease frees it at once.

Give all members the same periods, because the shortest decides.

A running client still loses its lease in these cases:

- It reaches only members that are down, paused or unable to commit for longer than the times above, while another member serves.
  Its reconnect backoff counts too: with one endpoint and a TTL of 5 s, a downtime of 16 s is enough. Give each client several endpoints.
- It leaves a healthy renewer by itself, and reaches no member that can commit within the TTL. That includes a grant whose first renewal goes to a paused member.
- Its program does not call `KeepAlive` again when the channel closes, which `clientv3` does one TTL after the last response.

### When the renewer waits

Until the lease's next answered renewal, the renewer waits like any other member if it has:

- forwarded the renewal to a peer, or proposed it for one;
- received a later renewal, and not answered it;
- ended the lease's keep-alive stream or evicted its connection; or
- refused any keep-alive stream with `no leader`, left service, or been [absent](#after-a-start) for 10 s.

### After a start

gRPC's default reconnect backoff grows to 144 s, for each endpoint. A member that starts cannot know how long it was down, so it always allows for that.
The period has no effect while a member that has served for longer is running, or on a lease whose renewer is. It also applies to restored and imported leases.
If all clients limit their backoff, as with `grpc.WithConnectParams`, set `--lease-reconnect-period` a few seconds above that limit.

A member is *absent* while it is out of service, is paused, or hears neither the store nor a peer. After 10 s or more, its reconnect period is the absence plus the failover period, up to the setting.
In a cluster of one member, every outage of the store is an absence.

Restarts do not repeat the period: it ends at the latest one reconnect period after the TTL. Members log the time that has passed, and a new member continues from there.
They do so ten times in the shortest TTL above 10 s, at least once a minute, when they stop, and each second while a lease is overdue.
Each replacement of all members adds the time that they had not logged:

| Restarts, on simulated time | An abandoned lease |
|---|---|
| One of three members crashes and starts every 3 s | Of 15 s expires after 186 s |
| The only member crashes every 20 s | Of 300 s expires after 720 s |
| No member serves for 1 s | Does not expire |

### While members lag

A member marks its record in the bucket while it [lags](overload.md#a-member-that-cannot-keep-up), and once its writes have stalled for 2.5 s while others commit.
Any such mark extends the failover period to one minute, until 10 s after the mark ends. The mark of a crashed member counts for 90 s.
While most members are marked, the failover period does not start, for up to 10 minutes. A lasting overload, congestion or slow store therefore keeps the leases of a failed member for up to 11 minutes beyond their TTL.

The renewer waits that minute only if most members are marked, it is not, and it is linked to at most half of the members, itself included.

### Interruptions

A member does not count time in which its clients cannot renew, and a grace period follows that time:

| Interruption | Time to renew afterwards, and never more than the TTL |
|---|---|
| A stall of the store, or a pause of the member, from 1 s | Twice its length beyond the first second, from 1 s to 10 s |
| The start of a member | 10 s |
| A member drains, or has left service | As for a stall. The members that serve go on counting. |
| Returning clients [wait for a hash](security.md#logins) on any member, for 0.5 s or more | As for a stall. A member that does not hear all others tells them through the log. |
| The store refuses writes, but answers reads | As for a stall, counted from the member's first write that fails |

All grace periods together add at most one to a lease. An outage is measured from the store's last answer, which an idle member gets once a second.

A returning client is a connection that logs in with an earlier token within 15 s after a member starts or stops, or after its member has lost the store. Up to 8 logins that it sends
before its first hash count, for at most 2 minutes. Connections take turns, so only many of them together cause such a wait.
Once a login with a token has had a wrong password, no connection with that token counts. The logins after the failure of a member without peer links have only the failover period.

From 3 s before the end of a TTL, members count time only while entries commit. If the log is idle, one of them writes an
empty command about twice a second. A lease of 5 s or more that `clientv3` renews never gets that close to its end.

## Keep-alive streams

- Each request gets one response, in order, from a command that was proposed after the request arrived.
- Repeats of an unanswered request share one command, so the work after an outage follows the number of leases.
- A member has about 2,000 renewals in the log at once, so that a burst does not delay other writes. Streams whose
  leases end soonest go first, and the limit grows when they wait. Renewals are never refused for overload.
- A stream may have 4,096 unanswered renewals, and 32,768 requests with their repeats, and on a slow store up to eight times as many, from its connection's budget. Flow control holds back the rest.
- A denied renewal ends its stream with that error, after the responses to all other requests that the member has read.
- A member that lags behind the log also sends a waiting renewal to a peer that keeps up, and answers with the first result.
  It does so after a sixteenth of the lease's remaining time, from 0.15 s to 2 s. That needs a peer link.
  After 2,048 such copies that were not faster, it sends 250 a second, so a lag of all members adds little load. Urgent renewals are counted apart.
  A member that hears no peer ends the stream with `Unavailable` once it lags by a third of the TTL.
  If no peer answers and its own writes have stalled for 2.5 s, streams with `hasleader` get `no leader`.
- A member that cannot write for 1 s while another can ends its waiting streams with `Unavailable`.
  `clientv3` then moves to its next endpoint, so give each client several.
- A member assumes that others can write if it has lost contact with half of the members since its last renewal, and its stall is three times as long as that renewal took.
  One that already heard no peer at that renewal waits for 3 s, or 2.5 s for streams with `hasleader`, because ending streams in a general stall loses short leases.
  If its PUTs fail, it waits only 1 s for a stream without a password whose lease then has about 2 to 5 s left.
- A connection whose streams are refused with `no leader` in quick succession waits 50 ms for each refusal, because `KeepAliveOnce` retries without a backoff.
- If all its peers have just become silent too, it ends streams with urgent renewals after 0.4 s. It then asks their clients to connect again,
  and delays new gRPC connections by 0.8 s, so that those clients choose another member. That ends 3 s after the last peer message.
- `clientv3` with a password would return to the failing member after each login. A member therefore diverts a client with a token in the same way
  when it ends the stream for one of these reasons, or refuses it with `no leader` and has not seen that token refused 2 s earlier.

## `LeaseTimeToLive`

The reported TTL is a lower bound: the lease lasts at least that long unless it is revoked. A TTL of 0 means that
nothing can be promised, and -1 that the lease is gone. The TTL includes no failover or reconnect period. It can rise without a renewal after a restart of all members.

| The member | The TTL is too low by at most |
|---|---|
| Followed the log when the lease was renewed | 2 s |
| Started later, or was absent for 10 s or more | About 1 s more than on the other members, which log the ages of the leases for it. With over 1,000 leases, add up to a thousandth of their ages' range. The call waits up to 3 s for those ages. |
| Lagged or was paused for a shorter time | 2 s and that time |
| Started later, and no other member knows the age: all have restarted, or the others run 0.3 | The whole TTL if that is 10 s or less. Otherwise a fifth of the TTL (at most 2 minutes) and 6 s, plus up to three times the lease's age. |

A restored or imported lease counts from when the first member serves.

An interruption since the renewal adds its length and its grace period to these errors, because another member may have served through it.

## Many leases

The members' memory and the quota [limit the number of leases](limits.md#leases-request-ids-and-stored-responses).
Expiries go in commands of 1,000 leases, five at a time, from one renewer after another. Leases whose keys exceed the work allowed for one command follow in up to 64 more.
A lease with very many keys is revoked as a [large deletion](storage.md#large-deletions).

These benchmarks run three members and 400,000 leases with one key each, on a store at 20-80 ms. A separate probe process times writes.

```sh
go test ./tests/leases -run '^$' -bench . -timeout 30m    # also -leases, -clients, -members, -previous-release
```

| Benchmark, on a 32-core AMD EPYC, three runs | Result | Write p99 (worst second) |
|---|---|---|
| `Outage`: 400 stock clients renew them through a store outage of 20 s | No lease is lost. Writes have a p99 below 150 ms again within 3-5 s. | 82-85 ms before, 83-86 ms from 5 s after (96-108) |
| `MassExpiry`: all leases end within 1 s after one deadline | On a loaded machine, the last expires 10.8-12.4 s after it | 127-203 ms (141-266) |

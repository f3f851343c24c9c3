# 8.9 The manual contradicted itself, and two of its commands failed

Status: fixed

## Found by

Models that listed the manual's promises and followed it as users.

## How it showed

Pages disagreed on 16 subjects. The runbook's `etcdctl compact` had no revision, and the proxy's command no `--cert`. The client libraries' suites with TLS and authentication bypassed the proxy.

## Cause

Several pages stated one fact, and a change updated only some of them.

## Fix

Both commands are complete, and those suites also run through the proxy. The pages follow the code:

| Subject | What holds |
|---|---|
| The default feature version | 4 |
| Wiping a member | Safe while the bucket is whole |
| Replacing members | Resets a TTL only if it is at most 10 s, and no member serves throughout |
| Watches after `rotate-keys` | They resume, since [5.6](5.6-invalid-token-ends-watch.md) |
| Outside JWTs | They end with a password change, since [5.2](5.2-outside-jwt-survives.md). `rotate-keys` cannot replace their key. |
| The quota's NOSPACE alarm | It lifts by itself, and disarming it changes nothing |
| `revert` | Needs only permission for its keys |
| New certificates | Need a restart only under the systemd unit, which copies them |
| The store's date | Decides no durability, order or freshness. It affects the recovery window, points in time, reported TTLs and outside JWTs. |
| Renewals | Never wait for admission. Only a heavy client's conversion of JSON is paced. |
| The 7 s of a call | Follow the wait for admission, which is longer for a heavy client |
| Without peer links | Answers stay right, but each group allows a user's whole rate |
| `TailraceStoreUnreachable` | Fires only if the member cannot use the store through a peer either |
| A retry's large response | Always repeated from feature version 4, up to the member's limit ([2.8](2.8-large-response-lost.md)) |
| Streams through the proxy | Watches and keep-alives survive a member. `Observe`, `RangeStream` and `Snapshot` do not. |
| The reference of flags | Now also has `export`, `top`, `rotate-keys`, `check-store` and `proxy` |

## Cost

None.

## Test

No test reads the prose. The runbook's command was run once on a member with a full quota, and lifted the alarm.
`TestFlagReferenceIsCurrent` in `cmd/tailrace` checks the reference, and `scripts/test-clients` runs the suites through the proxy.
python3-etcd3 runs there without a password, because it sends tokens only over TLS.

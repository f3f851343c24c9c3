# A mutex and an election in `client`

`concurrency.Mutex` hands over in three round trips to the store: the release, and two default reads. That is 7-9 hand-offs a second at 20-80 ms.
The Lock and Election services need only the release, but Go programs had no convenient way to call them.

## Options

| Question | Option | Result |
|---|---|---|
| Which service? | Lock | Its response lacks the create revision, which `IsOwner` needs: one more read in each hand-off. |
| | **Election for both** | A campaign with an empty value writes the same key, and returns the revision. `Resign` compares it, and passes admission as a release. |
| Which message types? | The generated ones of `api/concurrencypb` | `client` would link a part of the server. |
| | `dynamicpb` | A descriptor in text and reflection, for five fields. |
| | **`protowire`** | About 25 lines. The response is decoded as `CompactionResponse`, whose only field is the header, so the revision tracker still sees it. |
| `Proclaim`, `Leader`, `Observe` | The service | Its `Observe` ends when its member fails. |
| | **The stock code** | They already take one round trip, and the stock watch resumes on another member. |

## Two ways to get two owners, and what excludes them

- **A late release.** `Unlock` times out, `Lock` finds the key still there and returns, and then the deletion applies. The stock mutex has this fault.
  A comparison of the mod revision would exclude it, but is an ordinary transaction, which waits in an overload. Instead `Lock` first repeats the unfinished
  release, so its key has a new create revision, and the late one has no effect.
- **A late withdrawal.** A failed `Lock` is withdrawn by its member in the background. Delegating `TryLock` to the stock mutex was the first plan, and is wrong: that reuses the
  existing key without a put, and the withdrawal then deletes an owner's key. `TryLock` always puts, and a key with a put that was never withdrawn stays.

`TryLock` also creates its key only if the name is free, so a refused attempt writes nothing, where the stock one writes and deletes.

`go test ./tests/locks -run '^$' -bench HandOffs -benchtime 1x` measures both kinds; [the release's figures](release-0.4.md) have the result.

## What the independent check found

- **Two owners under `namespace.NewKV`.** `TryLock` and the stock mutex went through the wrapped KV, and `Lock` through the connection, without the prefix. The prefix is not exported,
  so a client whose KV has any other type than clientv3's own now campaigns and releases through that KV.
- **A `TryLock` that timed out kept the lock** in 4 of 40 attempts at a timeout of 10 ms: the cleanup's read overtook the transaction. The transaction now has a request ID, and the cleanup repeats it first.

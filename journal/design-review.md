# Design review

The code was read against the layout of etcd's raft, Pebble, TigerBeetle and Litestream: a pure core, imports in
one direction, each piece of logic once, and each correctness argument beside its type. No behaviour or stored
format changed. The load generator, the simulation, the history checker and most tests were checked only with
tools and searches. The other packages were read in full.

## Imports

No import broke the intended layers, but nothing checked them, and the package table listed fewer than half of the
packages. `.golangci.yml` now has one depguard rule for each row, and forbidigo covers the simulated packages.

Each rule was shown to fail on a copy of the tree, with one added line for each case:

| Rule | Added | Reported |
|---|---|---|
| `layer-1` to `layer-8` | `inspect` → `member`, `peer` → `workload`, `watch` → `devstore`, `lease` → `grpcserver` and `etcdapi/clientport`, `registry` → `lease`, `retention` → `registry`, `retry` → `mvcc`, `auth` → `checkpoint/catalog`, `localfs` → `codec` | 10 of 10 |
| `log-is-opaque`, `state-is-pure` | `sharedlog` → `mvccpb`, `state` → `sharedlog` and `objectstore` | 3 of 3 |
| `public-client`, `product` | `client` → `codec`, `cmd/tailrace` → `testtool`, `member` → testify, `migrate` → `history` | 4 of 4 |
| forbidigo | `time.Now`, `rand.IntN`, `rand.Uint64`, `os.ReadFile` and `context.WithTimeout` in `replica` | 5 of 5 |

etcd's server is denied too, but the root module lacks it, so such an import fails to compile before the linter runs.

forbidigo found seven uses in simulated packages. None affects a result, and each now says why: two token keys drawn
outside apply, and in `mvcc` a treap priority, a cache salt, two sleeps and the default file system.
It cannot see `go` statements, channels or map order. The simulation's repeated runs of a seed cover those.

## Changed

| Finding | Change |
|---|---|
| `mvcc.Reader.Range` was a second implementation of paging that only tests called | Moved into the tests, as was the digest of a whole store |
| Six cancelable sleeps, a random source, a directory sync, a prefix end, a compare operand, a size parser and list encoders existed twice or more | Each calls the existing one |
| Test packages had their own client constructor (6), command launcher (4), result unwrapper (3) and polling loop (2) | `testcluster.NewClient` and `NewCommand`, `testassert` |
| Eleven `init` functions registered subcommands in a global | One list in `main.go` |
| The log called `isDue` for its side effect alone; two packages compared command kinds by order | `scheduleStep`, `Kind.IsFromClient` |
| Files with one stray method, or with two unrelated types | Merged or split |
| Five counters and fields that nothing read; exports that no other package used | Removed or unexported |
| Everyday words as names (`tally`, `home`, `evacuation`, `horizon`, `fleet`) | Renamed |
| A refactoring could break the quoted lines of the simulation's deliberate bugs, and only the 12-minute run noticed | A unit test checks them. It does not compile the replacements: a rename in this review broke one, which only the full run showed |

Across the changes to `sharedlog`, `state` and `mvcc`, 200 simulation seeds gave the same counts of every event but
Pebble's own log lines.

`deadcode -test ./...` reports nothing. No file has more than 400 lines except generated code, and no function more than 70.
The correctness arguments were already beside their types (`pinSet`, `proof`, `Pins`, `Collector`, `applier`,
`batchSet`, `requestRecord`, `headCache`, `watcher`, `timerSet`).

## Left as it is

| Apparent duplicate or flaw | Reason |
|---|---|
| Retry loops in `retry`, `objectstore`, `client`, `peer` and `sharedlog` | Their policies differ: endless on simulated time, bounded at start-up, jittered across members, woken by the peer, and computed without I/O. They share one line. |
| Key ranges in `keyrange`, `mvcc` and `watch` | etcd's notation, a half-open interval of bytes, and a comparable map key. Converting would allocate on hot paths. |
| `mvcc`'s varint decoder beside `codec.Reader` | Its integers are not zigzag, and it must tell an empty bucket start from a nil one, which means unbounded. |
| Treaps in `mvcc` and `watch` | One is copy-on-write with sums, the other mutable with interval ends. |
| `etcdapi/kvasync.go` repeats the steps of `kv.go` | It is the path without a goroutine for each call ([grpc-cost.md](grpc-cost.md)). A change to one needs the same change to the other. |
| The simulation's reference machine and the tests' models restate `state` and `mvcc` | A check must not share code with its subject. |
| `command` and `state` write lists without `codec.WriteList` | In `command` the callback could move the buffer to the heap for each request. In `state` the loops are as short as a callback. |
| The write loops of the process tests | Each checks another property. |
| A non-blocking channel send (4 times) and an index into sorted samples (4 times) | Each is shorter than a package for it. |
| Some exports that no other package names | They complete an enumeration, or are errors and defaults that an exported function documents. |
| `inspect` reads three of `member`'s statistics by their names | `tests/operations` fails if they differ. |
| About 1,000 lines exceed 120 columns | Wrapping them would touch most files and change nothing else. |

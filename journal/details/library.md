# Go library

## A cluster for a test

```go
func TestRegistration(t *testing.T) {
	cluster := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{MemberCount: 3})
	etcd, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints()})
	...
}
```

The call starts a local object store and the members on free loopback ports, and removes them when the test ends.
It needs no credentials and no other program. Tests may run in parallel, each with its own cluster.

From the call to the first acknowledged write, three members take about 55 ms and seven 150 ms
(`go test . -run '^$' -bench StartTestCluster -benchtime 1x`, 32 cores).

To test a restart, call `cluster.Members[i].Stop()`, and then `tailrace.Start` with `cluster.Configs[i]`. The member
gets a new port unless `TestClusterOptions.Configure` has fixed one.

## A member in a program

```go
config := tailrace.DefaultConfig()
config.Store = tailrace.Store{URL: "s3://BUCKET/PREFIX"}
config.DataDirectory = "/var/lib/example/tailrace"
config.MemoryMiB = 2048

member, err := tailrace.Start(ctx, config) // Returns when the member serves clients.
if err != nil {
	return err
}
defer member.Stop()
```

| Call | Use |
|---|---|
| `Initialize` | Creates the cluster, once, as `tailrace init` does. It returns `ErrStoreNotDurable` for a [store that does not sync](stores.md#stores-that-do-not-sync), unless `Store.AssumeDurable` is set |
| `Start`, `Member.Stop` | Run a member in the background. `Member.Done` is closed if it has to stop by itself, and `Stop` then returns the reason |
| `Run` | Runs a member until its context ends |
| `Config.AddFlags` | Adds the [flags of `tailrace serve`](../../docs/configuration.md) to the program's own |
| `TuneRuntime` | Tunes the garbage collector as `tailrace serve` does |

## Sharing a process

A member changes no process-wide state: no garbage collector setting, signal handler, default logger, or global registry
of metrics or protobuf files. The program may therefore also link etcd's server. Three things follow:

- **Memory.** `Config.MemoryMiB` sizes caches and buffers, and by default assumes that the member has the whole container.
  Garbage comes on top unless the program limits it. The [published latencies](performance.md) are those with `TuneRuntime`.
- **Descriptors.** Each member sizes its connection limit from the process's descriptor limit, without a share for the program.
- **CPU.** [Admission](overload.md) sees the CPU use of the whole process, so the member counts the program's load as its own.

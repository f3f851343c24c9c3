# Sizing

## How many members

A *service* here is one connection with a lease, 62 watches, 15 reads and 25 events a second. The [reference load](benchmarking.md#the-reference-load) has 4,000, and 9,000 writes a second.

| Fleet | Members | Cores each | Memory each | Requests and zone transfer, 30 days | Basis |
|---|---|---|---|---|---|
| Up to 4,000 services | 7 in three zones | 8 | 8 GiB for 20 GB of data | $4,000 + $1,100 | [Sustained](performance.md). On 4-core VMs the write p99 was 158-182 ms |
| 12,000 services, 27,000 writes a second | 21 | 8 | The same | $4,000 + $3,400 | The transfer is simulated. An earlier release sustained it, with a p99 of 131 ms; with followers it is not measured |
| 40,000 services, 27,000 writes a second | 70, by extrapolation | 8 | The same | $4,000 + $3,400 | **Not reached**: [35 VMs were overloaded](#40000-services) |

- Plan one 8-core member for every 570 services, in equal numbers in each zone, and add enough to lose a zone. Set `--zone`, or members cannot keep their traffic within one.
- The log alone costs every member about 0.8 cores at 9,000 writes a second, and a core member 1.1. Any member may join the core, so give all the same size.
- The log grows by 4.6 MB/s at that rate. A parent uploads it to each follower, up to about 70 MB/s in all while the log grows by less than 23 MB/s.
- A follower's writes take two more network hops for each level below the core: 1 to 2 ms in simulation, and 12 to 14 ms on the VMs below.
- Prices are $0.005 for 1,000 PUTs, $0.0004 for 1,000 GETs, and $0.02 for a GB between zones. Requests follow `--put-budget`, and transfer follows the written bytes.
  Clients that cross zones cost more than the members do: the reference load receives 180 MB/s. The [Go client](go-client.md) can prefer its zone.
- An idle member sends one GET a second, which is $1 a month.

## Measurements

All VMs were taken as they came. Their network is a userspace tunnel that runs on the members' cores, and took about as much CPU time as the member.
The store is `tailrace store --no-fsync --latency uniform:20ms-80ms --latency-placement before --unknown-rate 0.001`.
Times are the [probe's](benchmarking.md#the-probe) p50 / p99 in ms. No run had a wrong answer.

### From 7 to 63 members

`tailrace bench --data-size 100MB` on 4-core VMs, in alternating runs of 14 s. The requests include those of up to two idle clusters on the same store.
These runs predate a rise of the request rates by 10 PUTs and 130 GETs a second.

| Members | Write | Read | PUT/s | GET/s | Between zones, MB/s |
|---|---|---|---|---|---|
| 7, with saturated tunnels | 84 / 182, 79 / 158 | 73 / 168, 65 / 139 | 225-228 | 828-846 | 21 |
| 63 | 81 / 139, 78 / 128 | 58 / 101, 59 / 99 | 236-239 | 844-935 | 28, 25 |
| 63 as a full mesh, one run | 72 / 110 | 63 / 99 | 232 | 975 | 268 |

`go test ./internal/log -run '^$' -bench 'Scale/^(idle|1x)$/./tree' -benchtime 1x` simulates links of 0.2-1 ms, without the member records' requests:

| Members | Write | Read | PUT/s | GET/s | Between zones, MB/s | An idle member sends, KB/s |
|---|---|---|---|---|---|---|
| 7 | 56 / 89 | 39 / 76 | 235 | 1,072 | 21.6 | 1.3 |
| 21 | 56 / 89 | 41 / 75 | 235 | 1,099 | 22.5 | 0.7 |
| 63 | 57 / 90 | 40 / 76 | 235 | 1,182 | 23.7 | 0.5 |
| 200 | 59 / 92 | 43 / 78 | 235 | 1,400 | 24.6 | 0.4 |

### Reads and events, from 7 to 21 members

2-core VMs, 1,000 writes a second, and one run of 7 s for each rate, with `--watches 0 --read-rate N` or `--read-rate 0 --event-rate N`.

| Rate for each member | 7 members: a second (write p99) | 21 members |
|---|---|---|
| 2,500 reads, the highest step that either sustained | 17,600 (126) | 52,300 (139) |
| 4,000 reads | 28,100 (170) | 84,000 (201) |
| 15,000 reads, all answered | 107,000 (721) | 315,000 (647) |
| 50,000 events | 354,000 (111) | 1,056,000 (122) |
| 75,000 events, the highest step | 511,000 (114) | 1,572,000 (150) |

Three times the members carry three times the load at each step, at a somewhat higher latency. The steps did not find the limit of seven members for events.

### 40,000 services

35 members and 18 generators on 8-core VMs, with 100 MB of data, in one run. The latencies are those of the Go client, from `internal/dev/clientprobe --extensions`.

```sh
tailrace bench --clients 40000 --watches 2500000 --read-rate 600000 --event-rate 1000000 --write-rate 27000 --shard i/18 --start-time TIME
```

| Rates | Write | Read | Errors | Cores of a member; of its VM | Memory |
|---|---|---|---|---|---|
| Half (`--scale 0.5`), 10 s | 104 / 191 | 84 / 156 | None | 1.9-2.1; 3.5-3.8 | 1.7-2.2 GB |
| Full, 20 s | 2,700 / timeouts | 1,700 / timeouts | 32% of writes, 8% of reads | 2.6-3.0; 4.3-4.9 | 3.3-5.2 GB |

The target is a p99 of 150 ms at the full rates. The members' processors were not the limit. At half the rates a write of a follower spent 50 ms on the hops to the racers
and back, against 12 ms for a core member. At the full rates followers that had lost their parents read entries from the development store, whose one link then carried 380 MB/s.

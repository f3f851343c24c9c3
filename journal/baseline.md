# Baseline

The tag `baseline` is commit `9e7989b4d001687974534993f7d1267778b11824`, the first complete Tailrace.
Later versions are measured against it.

It serves KV, watches, leases and request IDs, and has checkpoints, log truncation and restore. Its members
have no peer links and coordinate through the object store alone. Each races its own batches with create-only
PUTs, retries those that lose, and learns the other members' entries from GETs.

It was compared with `f6046febc51b4a116673597de15e7e82874bb6d5`, called "peers" below. That commit connects
the members to each other. It also has other changes, in the generator too, so the comparison does not isolate
the gain of peer links.

## Result

- The baseline ran the reference rates and 250,000 watches for five minutes on 1 GB with **no wrong answer**.
  A member that was killed and wiped served again after 18.3 s, and **HashKV was equal on 7 of 7 endpoints**.
  The five shorter runs also had no wrong answer and equal hashes.
- **One 32-core machine does not sustain seven members, the store and the generator at 1x**, with either commit.
  The members used 16-17 cores and the generator 9-10, and the generator sent its requests 129-451 ms late at p99.
  In the five-minute run, 5.4% of writes and 5.5% of reads failed. No run met the 150 ms limit on p99.
- In the 90 s runs, write p50 was 360-426 ms for the baseline and 94-131 ms with peers. Write p99 was 918-1,180 ms
  and 565-1,180 ms: the ranges overlap, so these runs show no gain at p99. Two runs with peers had more errors
  than either 90 s run of the baseline.
- Peer links cut the store's GETs from about 5,900 to 860 a second, at about the same PUT rate.

The latencies include the generator's lag and the contention for CPU. They are not Tailrace's latency on
separate machines.

## Method

One otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Go 1.26.8, on a host with other tenants.
The store had the defaults of `dev`: uniform 20-80 ms, split around the commit, 1 unknown outcome in 1,000.
The load had the defaults of `bench`: 4,000 connections and leases, 9,000 writes/s, 60,000 linearizable reads/s,
250,000 watches and about 100,000 events/s, after 10 s of warm-up.

The commits ran alternately, each with its own generator and a new data directory. Member 3 was killed and wiped
one third into the measurement. No run was repeated or discarded.

```sh
export GOGC=400
go build -o tailrace ./cmd/tailrace
duration=300                     # 90 in the other runs
directory=$(mktemp -d)
endpoints=$(seq -s, -f 127.0.0.1:%g 2379 2385)
wait_until_ready() { until curl -sfm2 "127.0.0.1:$1/readyz" >/dev/null; do sleep 0.2; done; }

./tailrace dev --data-dir "$directory/cluster" --store-port 9000 & dev_pid=$!
for port in $(seq 2379 2385); do wait_until_ready "$port"; done
./tailrace bench preload --endpoints "$endpoints" --data-size 1GB

# The peers commit also had --memory-limit 12GB; its generator ignores GOGC.
./tailrace bench --endpoints "$endpoints" --data-size 1GB --request-ids --duration "${duration}s" \
    --json report.json 2>"$directory/progress" & bench_pid=$!
until grep -qs ^setup: "$directory/progress"; do sleep 0.2; done
(sleep 10; curl -s 127.0.0.1:9000/_control/stats; sleep "$duration"; curl -s 127.0.0.1:9000/_control/stats) &

sleep $((10 + duration / 3))
member_pid=$(cat "$directory/cluster/member-3.pid")
kill -STOP "$member_pid"; rm -rf "$directory/cluster/member-3"; kill -KILL "$member_pid"
time { sleep 1; wait_until_ready 2382; }

wait "$bench_pid"; kill "$dev_pid"; wait; rm -rf "$directory"
```

## Figures

The runs were in the order baseline 1, peers 1, baseline 2, and so on. Times are in milliseconds unless marked.

| | Baseline 1 | Baseline 2 | Baseline 3 | Peers 1 | Peers 2 | Peers 3 |
|---|---|---|---|---|---|---|
| Duration, s | 300 | 90 | 90 | 90 | 90 | 90 |
| Seed | 3404690080 | 935867668 | 4013572701 | 2635185433 | 1097994752 | 4226415206 |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| Endpoints with equal HashKV | 7 | 7 | 7 | 7 | 7 | 7 |
| Revision of the hash | 2,366,156 | 823,446 | 818,996 | 843,100 | 832,193 | 817,886 |
| Preload, s | 39 | 38 | 38 | 12 | 11 | 11 |
| Creating connections, leases and watches, s | 5.1 | 4.9 | 4.9 | 1.6 | 1.6 | 1.6 |

### Requests

| | Baseline 1 | Baseline 2 | Baseline 3 | Peers 1 | Peers 2 | Peers 3 |
|---|---|---|---|---|---|---|
| **Writes/s** | 8,469 | 9,008 | 8,961 | 9,041 | 9,007 | 8,929 |
| errors | 145,263 | 42 | 752 | 0 | 3,034 | 8,227 |
| p50 | 393 | 360 | 426 | 94 | 128 | 131 |
| p99 | 2,621 | 918 | 1,180 | 565 | 991 | 1,180 |
| p99.9 | 4,522 | 1,278 | 1,868 | 795 | 2,048 | 2,720 |
| max | 7,537 | 2,130 | 2,949 | 1,245 | 4,981 | 5,505 |
| worst 1 s p99 | 5,112 | 1,524 | 2,294 | 868 | 3,801 | 3,506 |
| max gap | 338 | 138 | 167 | 69 | 103 | 88 |
| median 1 s p50 / p99 before the kill | 500 / 1,196 | 356 / 795 | 397 / 852 | 103 / 274 | 195 / 463 | 147 / 492 |
| **Reads/s** | 56,795 | 60,173 | 59,988 | 60,251 | 60,116 | 59,462 |
| errors | 990,732 | 240 | 5,507 | 0 | 20,955 | 57,937 |
| p50 | 234 | 207 | 270 | 92 | 127 | 130 |
| p99 | 2,490 | 705 | 967 | 590 | 1,049 | 1,262 |
| p99.9 | 4,456 | 1,114 | 1,770 | 819 | 2,228 | 2,851 |
| max | 8,782 | 1,802 | 2,785 | 1,327 | 5,374 | 5,571 |
| worst 1 s p99 | 5,177 | 1,327 | 2,196 | 909 | 3,965 | 3,605 |
| max gap | 131 | 47 | 53 | 64 | 91 | 86 |
| median 1 s p50 / p99 before the kill | 365 / 1,049 | 207 / 524 | 236 / 623 | 100 / 270 | 197 / 487 | 160 / 471 |
| **Watch events/s** | 93,151 | 98,902 | 98,017 | 102,547 | 101,453 | 99,942 |
| p50 | 406 | 360 | 430 | 95 | 128 | 133 |
| p99 | 2,851 | 942 | 1,229 | 573 | 1,049 | 1,262 |
| p99.9 | 4,981 | 1,344 | 1,999 | 811 | 2,621 | 2,916 |
| max | 12,190 | 2,097 | 3,277 | 1,344 | 5,702 | 6,554 |
| **Lease renewals**, p50 / p99 | 389 / 2,130 | 348 / 836 | 406 / 1,098 | 87 / 487 | 115 / 844 | 118 / 926 |
| errors | 6 | 0 | 0 | 0 | 0 | 0 |
| **Errors of all classes** | | | | | | |
| not sent: the generator's limit of 50,000 in flight | 968,542 | 282 | 6,259 | 0 | 23,977 | 66,104 |
| `etcdserver: too many requests` | 152,789 | 0 | 0 | 0 | 0 | 0 |
| timeout | 18,541 | 0 | 0 | 0 | 12 | 60 |
| Slow seconds | 300 | 90 | 90 | 75 | 85 | 90 |

### The wiped member

| | Baseline 1 | Baseline 2 | Baseline 3 | Peers 1 | Peers 2 | Peers 3 |
|---|---|---|---|---|---|---|
| From SIGKILL to ready, s (`dev` waits 2 s) | 18.3 | 14.3 | 13.5 | 14.7 | 14.6 | 15.0 |
| Its own startup time, s | 14.9 | 11.2 | 10.3 | 11.9 | 11.4 | 11.9 |
| Checkpoint restored, MB | 829 | 620 | 633 | 615 | 614 | 601 |
| Restore, s | 1.5 | 1.3 | 1.0 | 1.1 | 1.2 | 1.2 |
| Log entries replayed | 5,429 | 3,751 | 3,771 | 3,596 | 3,613 | 3,806 |
| Client disconnections | 22,557 | 3,100 | 1,142 | 1,142 | 1,142 | 3,359 |
| Reconnection, p50 / p99 | 836 / 3,342 | 108 / 786 | 352 / 1,442 | 111 / 631 | 168 / 1,032 | 279 / 3,572 |

The restore is about a tenth of the startup time; log replay follows it. No other process exited, and neither
a member nor the store logged a warning or an error.

The kill explains 1,142 disconnections: 571 clients leave the member and later return. The others are probably
clients that left a live member after its probe exceeded `--hang-timeout`. Each of those resumes about 60 watches,
which adds load and may explain why the five-minute run was the worst. This was not profiled.

### CPU and memory

| | Baseline 1 | Baseline 2 | Baseline 3 | Peers 1 | Peers 2 | Peers 3 |
|---|---|---|---|---|---|---|
| Cores of the seven members | 16.4 | 16.7 | 16.7 | 17.0 | 17.1 | 17.2 |
| Member CPU per request, µs | 243 | 233 | 233 | 237 | 239 | 242 |
| Largest resident memory of a member, MB | 6,423 | 4,536 | 4,557 | 4,173 | 4,187 | 4,182 |
| Cores of the generator | 9.5 | 9.6 | 9.2 | 9.7 | 9.3 | 9.3 |
| Generator's scheduling lag, p99 / max | 451 / 3,015 | 217 / 508 | 303 / 926 | 129 / 447 | 303 / 1,278 | 410 / 1,278 |
| Time that the cores waited for the host, s | 38.7 | 4.4 | 23.0 | 4.7 | 30.3 | 42.6 |

The store's CPU use was not measured. For each commit, the 90 s runs rank the same by latency as by the wait for
the host, so other tenants probably cause part of the spread.

### Store requests during the measurement

| | Baseline 1 | Baseline 2 | Baseline 3 | Peers 1 | Peers 2 | Peers 3 |
|---|---|---|---|---|---|---|
| **Create-only PUT/s** | 210 | 205 | 214 | 219 | 218 | 218 |
| status 200 | 25,144 | 7,326 | 7,549 | 6,571 | 6,553 | 6,548 |
| status 412 | 37,678 | 11,095 | 11,724 | 13,098 | 13,031 | 13,023 |
| status 500, reset or timeout | 74 | 17 | 19 | 25 | 17 | 21 |
| **GET/s** | 5,803 | 6,041 | 5,926 | 861 | 857 | 857 |
| status 200 | 836,865 | 261,461 | 256,271 | 39,375 | 38,678 | 38,813 |
| status 206 | 2,115 | 845 | 902 | 800 | 796 | 775 |
| status 404 | 901,782 | 281,358 | 276,142 | 37,313 | 37,676 | 37,548 |
| Other PUTs | 2,268 | 719 | 753 | 678 | 672 | 637 |
| LISTs | 424 | 130 | 130 | 129 | 129 | 129 |
| DELETEs | 179 | 54 | 54 | 53 | 53 | 53 |
| Received by the store, MB | 6,473 | 1,993 | 2,105 | 2,412 | 2,438 | 2,349 |
| Sent by the store, MB | 48,055 | 16,269 | 15,761 | 4,474 | 4,463 | 4,394 |

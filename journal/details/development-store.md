# Local clusters and the development store

## `tailrace dev`

```sh
tailrace dev                                            # 7 members on 127.0.0.1:2379-2385
tailrace dev --members 3 --store-latency none           # a fast cluster for application tests
tailrace dev -- --checkpoint-interval 1m                # flags after -- go to every `tailrace serve`
```

`dev` starts a local S3 server and the members, each as its own process, with the members
spread over three zones. Once all members serve, it prints their endpoints, PIDs and data
directories, and a `tailrace status` command for the cluster.
Data is kept across restarts; delete the data directory to start a new cluster. It also takes the
[settings](../../docs/configuration.md#settings) of a new cluster.

| Flag | Default | Meaning |
|---|---|---|
| `--members` | 7 | Number of members, at most 64 |
| `--data-dir` | `tailrace-data` | Holds `store/`, `member-N/`, `member-N.pid` and `logs/` |
| `--client-port` | 2379 | Port of member 0; member i listens on this port + i |
| `--store-port` | a free port | Port of the store |
| `--store-latency` | `uniform:20ms-80ms` | See [fault flags](#fault-flags); each has a `--store-` form |
| `--store-unknown-rate` | 0.001 | Probability that a PUT or DELETE has an unknown outcome |

A process that dies is restarted after 2 seconds. To replace a member with an empty one:

```sh
kill -9 "$(cat tailrace-data/member-3.pid)" && rm -rf tailrace-data/member-3
```

Ctrl-C or SIGTERM stops the members and then the store. On Linux the processes also end when
`dev` is killed with SIGKILL; on other systems they outlive it.

## `tailrace store`

The same server runs alone, to try `init` and `serve` without a cloud account or to test on several machines:

```sh
tailrace store --data-dir store --latency uniform:20ms-80ms --unknown-rate 0.001 &

export AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any
export TAILRACE_STORE=s3://tailrace/test TAILRACE_S3_ENDPOINT=http://127.0.0.1:9000
tailrace init
tailrace serve --data-dir member-a &
tailrace serve --data-dir member-b --listen-client-urls http://127.0.0.1:2380 &
```

**The server checks no credentials**, so a `--listen` beyond loopback needs `--allow-insecure`.
It creates the bucket named by `--bucket` (default `tailrace`).

It implements path-style GetObject (with ranges), PutObject (with `If-None-Match: *` or `If-Match`, and a `Content-MD5` or CRC-32
header), DeleteObject, DeleteObjects, ListObjectsV2 without a delimiter, and CreateBucket. Other
requests get status 501. A key has at most 253 bytes when URL-escaped. An object and its directory
entry are synced to disk before any response reveals them. The key index is held in memory.

## Fault flags

| Flag | Default | Meaning |
|---|---|---|
| `--latency` | `none` | `none`, `fixed:30ms`, `uniform:20ms-80ms` or `lognormal:p50=70ms,p99=140ms`. Counted from a request's arrival, so it includes the upload and most of the disk time. |
| `--latency-placement` | `split` | The delay falls `before` or `after` the request takes effect, or is `split` at a uniformly random moment |
| `--unknown-rate` | 0 | Probability that a PUT or DELETE has an unknown outcome |
| `--unknown-outcomes` | all | Comma-separated kinds from the table below, drawn with equal probability |
| `--max-late-delay` | 5s | A `late` mutation takes effect 10-100% of this time after its failure |
| `--conflict-rate` | 0 | Probability of status 409 for a create-only PUT |
| `--throttle-rate` | 0 | Probability of status 503 for any request |
| `--no-fsync` | off | Skips fsync. For benchmarks only: a power loss can lose acknowledged writes. |

| The client sees | Not applied | Applied | Applied later |
|---|---|---|---|
| No response | `timeout-before` | `timeout-after` | |
| A closed connection | `reset-before` | `reset-after` | `late` |
| Status 500 | `error-before` | `error-after` | |

## Presets

`--preset` replaces `--latency` and `--latency-placement`. Each has the latencies of S3 Standard, lognormal with p50 / p99 of 65 / 112 ms for a PUT
and 27 / 113 ms otherwise, before the commit. They are models from documents and published measurements.

| Preset | Overlapping writes of one key |
|---|---|
| `s3` | The first to finish wins |
| `s3-correlated` | The same, but their latencies have a correlation of 0.9 |
| `s3-conflict` | The first to arrive wins, and the others get 409 |
| `r2` | One is accepted each second, and the others get 429 |
| `seaweedfs` | The first to arrive wins, and the others wait 2 s |

A PUT that fails without effect does not count as a write of its key.

## Control endpoint

| Request | Result |
|---|---|
| `GET /_control/stats` | Request counts by operation and outcome, bytes received and sent, objects and bytes stored |
| `GET /_control/faults` | The fault settings |
| `PUT /_control/faults` | Replaces all fault settings; an omitted field injects nothing |

The fields are `latency`, `latency_placement`, `unknown_rate`, `unknown_outcomes`,
`max_late_delay_ns`, `conflict_rate`, `throttle_rate`, `date_offset_ns`, `outages`, `write_outages` and `ignore_create_only`. `outages` maps an access key,
or `*` for every client, to `timeout`, `reset` or `error`; it also fails requests in flight. Under
`dev`, a member's access key is its name. `write_outages` does the same to PUT and DELETE requests alone.
`ignore_create_only` lets a create-only PUT overwrite an object, which [stops the members](storage.md#unsafe-bucket-settings).

```sh
tailrace dev --store-port 9000 &
curl -X PUT 127.0.0.1:9000/_control/faults -d '{"latency": "uniform:20ms-80ms", "outages": {"member-3": "timeout"}}'
curl -X PUT 127.0.0.1:9000/_control/faults -d '{"latency": "uniform:20ms-80ms"}'
```

## Capacity

`go test -run '^$' -bench . -cpu 8 -count 3 ./internal/objectstore`, client and server in one
process, on a shared 32-core AMD EPYC virtual machine:

| Benchmark | Range of three runs |
|---|---|
| 1 KiB create-only PUTs, 64 clients | 2,300-3,200 per second |
| The same with `--no-fsync` | 11,000-13,500 per second |
| 16 MiB PUTs, one stream, `--no-fsync` | 610-720 MB/s |
| 16 MiB ranged GETs, one stream | 1,100-1,240 MB/s |

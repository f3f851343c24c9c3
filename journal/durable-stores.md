# Stores that acknowledge before they sync

## Problem

`init` accepted MinIO, SeaweedFS and versitygw, and `check-store` called them safe, although a power loss of their machine loses acknowledged writes ([bug 1.24](bugs/1.24-store-power-loss.md)).
In a review (by a model), the store ran on an ext4 image and was killed after 50 acknowledged puts. Only the blocks in the image were kept, and an empty member started. Three runs each, on a loaded machine:

| Store | Keys served afterwards | Median put |
|---|---|---|
| `tailrace store` | 50, 50, 50 | 3-4 ms |
| `tailrace store --no-fsync` (control) | 0, 0, 0 | 2-3 ms |
| MinIO | 49, 49, 49, and the member was ready | 4-10 ms |
| MinIO on `sync,dirsync` | 50, 50, 50 | 9-38 ms |

## Options

| Option | Result |
|---|---|
| Infer a sync from the latency of a PUT | The ranges above overlap, and the store that syncs is faster than the one that does not |
| Accept only servers that are known to sync | It refuses every unknown service, and every service behind a proxy. The flag would become a habit. |
| Refuse the servers that are known not to sync, by their `Server` header | **Chosen.** They send `MinIO`, `SeaweedFS 30GB 4.18` and `VERSITYGW`, also with a 404, so it takes one GET of a vacant key and no new permission. |
| Also recognise their other headers, to see through a proxy | Not built. In a GET, a PUT and a LIST, only SeaweedFS sent a header with its name. MinIO's are common ones, such as `X-Ratelimit-Limit`. |
| Record the flag in `cluster.json`, and warn only without it | Not built. The record says nothing about today's mount, an existing cluster could not get one, and `rotate-keys` on a member of 0.3 would drop it. |

## Decision

`cluster.CheckStore` precedes `init`, `restore`, `import` and the library's `Initialize`. If the GET has no answer, the command fails: unlike the checks of lifecycle rules, this one needs no optional permission.
`check-store` uses the same code, so its verdict is that of `init`. `cluster.json` is unchanged. Members log one warning at their start, and serve.

`tailrace store --no-fsync` is not refused, because its operator has already made that choice with a flag.

The flag is an informed choice, not a proof. A proxy that replaces the `Server` header hides the store, and other servers that do not sync are unknown to the list.

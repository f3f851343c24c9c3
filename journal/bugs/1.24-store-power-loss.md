# 1.24 A power loss of MinIO, SeaweedFS or versitygw loses acknowledged writes

Status: no fix in a member is possible; new clusters refuse these stores by default

## Found by

An independent tester (a model) of the core.

## How it showed

The store ran on an ext4 image, of which only the written blocks were kept. MinIO lost the last entry, and SeaweedFS all of them. versitygw left damaged entries.
Running members stopped. Members with empty directories served without the writes on the first two.

## Cause

With their defaults, these stores answer a PUT before it is on the disk. The manual called them safe.

## Fix

No fix in Tailrace is possible. The S3 API cannot request or show a sync, and the bucket afterwards is one that existed earlier, witnesses included.
Only state outside the bucket can show the loss, and members already use theirs: a running member, or one with its data directory, stops at an applied entry that is missing.
Syncing each entry to the members' disks before its acknowledgement would only widen that detection to a power loss of the members too, and not to members with empty directories.

The remedy is in the store's setup. With its file system mounted `sync,dirsync`, none of the three lost a write, with running members or with empty ones (one run each).
`docs/stores.md` now requires that, and `docs/guarantees.md` lists the assumption.
A sentence in the manual protected only those who read it, so everything that creates a cluster now [refuses these stores](../durable-stores.md) without `--assume-durable-store`.

## Cost

With that mount option, MinIO's median put rose from 4-10 ms to 9-38 ms on a loaded machine.

## Test

`TestStoreThatDoesNotSyncLosesNoAcknowledgedWrite` in `internal/log` is expected to fail.
`tests/operations/durability_test.go` checks the refusals on the three real servers.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Read only. The argument holds.

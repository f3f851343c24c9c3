# 1.12 An object that the store cannot read is retried without end

Status: fixed

## Found by

Independent testers (models) of the dependencies and of the log.

## How it showed

After one flipped bit on MinIO's disk, a new member never served, and `verify` gave no verdict.

## Cause

Every failed read counted as an outage.

## Fix

An entry, chunk or manifest is unreadable after ten failed reads in a row, each followed by a successful read of `cluster.json`. A vacant key would be no reference: it stays readable when no content is.
An unreadable checkpoint is skipped and replaced. A member that needs an unreadable entry reports it, and restores the checkpoint that a running member then writes.

The fault may be transient, so it never stops a member, and the collector deletes no chunk while a manifest is unreadable.
An unreadable member record, stop report or retirement marker, and an entry in a replay that arbitrates a hash mismatch, are still retried.

## Cost

One more GET after each failed read of these objects.

## Test

`internal/replica/recovery/unreadable_test.go`.

# 1.16 Repeated restarts or wipes prevent every checkpoint

Status: fixed

## Found by

The project had recorded it. An independent tester (a model) reproduced it.

## How it showed

With an upload of 24 s, no checkpoint completed in 130 s while each member restarted every 5 s, or was wiped every 21 s.

## Cause

The interval before the first checkpoint counted from the start of the process. Progress was first saved after 5 s, and each process hashed the uploaded part again at a paced rate. A wipe discards the whole upload.

## Fix

The first interval counts from the oldest entry. Progress is saved from 250 ms on, and an overdue upload hashes without pacing.
After two cancelled checkpoints in a row, the upload rate doubles with each, up to 16 times: another database shares no file with the discarded upload, so only a shorter one helps.

## Cost

`--checkpoint-upload-rate` is exceeded until a checkpoint is verified. Each upload has up to nine more PUTs of its progress record.

## Test

`TestFrequentInterruptionsDoNotPreventCheckpoint` in `internal/replica/checkpoint`.

# 4.6 Canceled gzip streams and health watches leaked memory

Status: fixed

## Found by

An independent tester (a model) of access control.

## How it showed

After 1,200 canceled gzip streams, an idle member refused a put of 512 KiB. Health watches with distinct service names took a member past its memory budget. Neither needed credentials.

## Cause

The goroutine that receives from a stream can outlive its handler, and charged a decompressed message after the call had released its memory. grpc-go's health server never removes a watched name from its map.

## Fix

A released call takes no further charge. The JSON gateway already waits for its receiver. All unknown service names are watched under one name.

## Cost

Not measured.

## Test

`TestFinishedCallIsNotChargedForDecompression` in `internal/api/transport`, and `TestHealthWatchesRetainNoServiceNames` in `internal/api`.

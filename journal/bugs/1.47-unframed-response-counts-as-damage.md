# 1.47 A cut response without a length counts as a damaged object

Status: fixed

## Found by

An independent tester (a model) of the fix of 1.46.

## How it showed

Behind a proxy that sends neither `Content-Length` nor chunks, cut responses gave a false verdict of damage, and intact checkpoints were deleted. `restore --accept-gap` lacked 21 of 49 keys of an intact bucket. Release 0.2 has it too.

## Cause

The close of the connection ends such a body, so a cut one looked whole.

## Fix

After such a response, a GET of the next byte must show that the object ends there. Otherwise the read fails like any cut response.

## Cost

A second GET for each read of a whole object, only behind such a proxy.

## Test

`s3_unframed_test.go` in `internal/objectstore`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both original cases lost no key and deleted no checkpoint. Behind such a proxy, MinIO and SeaweedFS served members, and `verify` and `restore` passed without cuts and with 40% of responses cut.

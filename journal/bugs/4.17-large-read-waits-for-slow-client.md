# 4.17 A read above 16 MiB waited for a slow client

Status: partly fixed

## Found by

An independent tester (a model) of the API.

## How it showed

While one slow client held its third of the memory for responses, a read of 18 MiB on a member of 1 GiB waited for 57 s.

## Cause

After 16 MiB the read tried the largest size, and so reserved three quarters of the pool.

## Fix

Large sizes now only double, and one step is the most that fits beside a whole share.

A response above two thirds of the member's limit still waits until the slow client has released memory, as can a smaller one beside several such clients. Resetting their calls, which are within their shares and make progress, was not tried.

## Cost

A read above 32 MiB can take up to three more attempts.

## Test

`TestLargeReadRunsBesideTheShareOfASlowClient` in `internal/api`. Its largest read is an expected failure.

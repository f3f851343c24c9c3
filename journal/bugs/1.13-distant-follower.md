# 1.13 A distant follower never joins the core

Status: fixed

## Found by

An independent tester (a model) of stress.

## How it showed

The core lost the store. A follower with a delay of 25 ms had it, and its puts failed too.

## Cause

A late follower never took a vacancy, and a late core member never counted as able to claim.

## Fix

Both rules apply only while another core member can claim. Changing only the first was not enough.

## Cost

None measured.

## Test

`TestDistantFollowerJoinsCoreThatHasLostTheStore` in `internal/log`.

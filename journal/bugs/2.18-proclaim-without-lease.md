# 2.18 Proclaim without a lease made the leader permanent

Status: fixed

## Found by

An independent tester (a model) of client histories.

## How it showed

After a Proclaim whose leader key omitted `lease`, the key had none, and outlived its caller.

## Cause

The put used lease 0.

## Fix

It keeps the key's lease. etcd's key is gone within 70 s in this case, whether or not the campaign's lease is renewed.

## Cost

None.

## Test

`TestProclaimWithoutLeaseKeepsThatOfTheCampaign` in `internal/api`.

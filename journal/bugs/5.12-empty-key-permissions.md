# 5.12 Permissions with an empty key from an import by 0.1.0 granted access

Status: fixed from feature version 4; no fix is possible for the rest

## Found by

An independent tester (a model) of the API.

## How it showed

etcd denied a read that the cluster imported from it served.

## Cause

etcd sorts an empty key after every key. Release 0.1.1 stopped importing such permissions, but kept those already stored.

## Fix

The raise to feature version 4 revokes them. Below it, apply must authorize writes as released members do; an administrator can revoke them there.

## Cost

A user who relied on such a permission loses access at the raise.

## Test

`TestFeatureVersion4RevokesPermissionsWithEmptyKey` in `internal/state`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- A real import by 0.1.0 was raised to version 4, directly and through 3. Running, restarted and new members agreed, `verify` passed, the affected watch ended, and other permissions stayed.

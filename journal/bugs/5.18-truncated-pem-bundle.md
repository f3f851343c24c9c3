# 5.18 A truncated certificate chain or CA bundle replaced the valid one

Status: fixed

## Found by

An independent tester (a model) of the clients.

## How it showed

After `--cert-file` or `--trusted-ca-file` was cut inside its second PEM block, as on a full disk, new connections failed without a warning about the files. 0.2 does the same.

## Cause

`tls.X509KeyPair` and `AppendCertsFromPEM` skip an incomplete block. Only the revocation list had a check for that.

## Fix

A reload refuses a chain or bundle with an incomplete or damaged block, keeps the previous files and logs the warning.

## Cost

None. A start still accepts such a file, so that an upgrade cannot stop a member. A cut outside a block looks like the removal of a certificate, and takes effect.

## Test

`TestTruncatedBundleDoesNotReplaceWholeOne` cuts the second block at every byte. The tester's case passes on real processes (one run).

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The original case passes, and the test fails without the fix. 16 layouts of valid PEM files reload, as chain and as CA bundle; only a CRLF file that ends in a bare CR is refused.

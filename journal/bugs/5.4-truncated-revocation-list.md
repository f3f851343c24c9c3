# 5.4 A truncated revocation list admitted a revoked certificate

Status: fixed

## Found by

An independent tester (a model) of access control.

## How it showed

With a `--client-crl-file` of two lists that was cut inside the second, a certificate of that list could write. Nothing was logged.

## Cause

`pem.Decode` skips an incomplete block. The DER parser likewise ignored everything after the first list.

## Fix

Every PEM marker must belong to a decoded block, and every DER byte to a list. A file that is cut exactly between two lists looks whole, so a reload keeps the list of an issuer that has vanished, and warns. A start cannot detect that cut.

## Cost

Text other than `#` comments after the last PEM block is refused.

## Test

`TestTruncatedRevocationListAdmitsNoRevokedCertificate` in `internal/api`.

## Independent check

An independent tester (a model) of the fix found that a cut between two lists of one issuer still went unnoticed. A reload now keeps an issuer's previous revocations whenever it has fewer lists than before (`TestTruncationBetweenListsOfOneIssuerAdmitsNoRevokedCertificate`).
Lifting a revocation with fewer lists therefore needs a restart.

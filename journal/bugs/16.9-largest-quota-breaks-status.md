# 16.9 `status --endpoints` fails with the largest `--quota`

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** A member sends its status as a `google.protobuf.Struct`, whose numbers are float64. 2^63 - 1 rounds to 2^63, which no int64 holds.

**Fix.** The command takes that number for 2^63 - 1. The message is unchanged, so it works with members of 0.4 too. Other sizes above 8 PiB are still rounded to 53 bits.

**Tests.** `TestMemberStatusHasLargestQuota` in `tests/operations`. Case `boundaries/largest-quota-breaks-status`.

# 11.40 Keep-alives end after a mirror loses a zone

Status: not reproduced. Found by an independent model's check of the mirrored log.

**Symptom.** Keep-alives ended in 4 of 17 runs with a lost zone, on a machine with a load average of 150-400. In one they ended before the fault, and in two separate clusters in the same second.

**Cause.** Unknown. That coincidence suggests a stall of the machine.

**Fix.** None. In six further runs, three of seven members were killed with a log store for 30 s, and watched for 40 s after their return. None of 84 keep-alives of `clientv3`, with a TTL of 10 s, ended.

**Tests.** None shows it, so none is marked as expected to fail.

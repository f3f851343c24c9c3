# 36.2 The first lease of a busy cluster has a TTL that is far too low

Status: fixed. Found through a failing seed of the simulation, and shown on real processes.

**Symptom.** After 12 s of puts without any lease or default read, a new lease of 60 s had 48 s left on the other members. The bound is 2 s.

**Cause.** A member bounds the time of a grant by the last vacancy that it saw. A busy log gets no polls of its tail, and only members with leases passed a barrier instead.

**Fix.** So does any member that applies an entry over a second after its last vacancy. A barrier after every entry on an idle log was tried first, and failed two tests of requests and timing. That costs a busy member without reads and leases one barrier a second.

**Test.** `TestFirstLeaseOfABusyClusterHasItsWholeTTL` in `internal/replica/lease`.

# 15.1 Costly handshakes stalled a member

Status: fixed. Found by an independent model's check of release 0.4.

**How it showed.** After a reset of 2,000 connections to a member with an RSA key of 4,096 bits and one core, a connection that had stayed open had no successful put for 28.4 s (`limits/costly-handshakes-stall-member`).

**Cause.** The gate counted 1 ms for each handshake, and always grants an eighth of the processors. At several milliseconds for a signature, that minimum was the whole core.

**Fix.** A member times its key's signature whenever it loads the key, and adds that to the cost. The longest gap was then 2.4 s.

**Cost.** Five signatures at each load of the key.

**Tests.** `TestHandshakePaysForItsSignature` in `internal/api`, and `TestSignatureTimeOmitsAPreemption` in `internal/api/clientport`.

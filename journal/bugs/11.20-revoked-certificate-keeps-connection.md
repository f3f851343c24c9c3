# 11.20 A revoked certificate keeps its open connections

Status: fixed. Found by an independent model's check, and documented as a limit in 0.4.

**Cause.** The revocation list and the trusted CAs were checked only in the handshake, and a gRPC connection lasts for days.

**Fix.** Each TLS port reads its files once a second. When they have changed, it checks the stored chain of each connection, and closes those that are revoked or whose CA is gone.
A check for each call was rejected: it costs every request, and ends no watch. CAs are compared by key, so a renewed CA certificate closes nothing.
The expiry of a certificate still closes no connection, as in etcd: it would end the leases of a service that has already renewed its files.

**Test.** `TestOpenConnectionsEndWithTheirCertificate` in `internal/api`. Case `remaining/revoked-certificate-keeps-connection`.

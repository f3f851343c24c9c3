# 24.5 A member expired the leases that it had granted while their renewals waited on another

Status: fixed. Found by an independent model's check of [the way of a renewal](../renewal-path.md); release 0.4 has it too.

**How it showed.** With the load of [24.1](24.1-unread-renewal-loses-lease.md) on three members, one client lost 10-18 of 20 new leases.

**Cause.** A client's grants go to any member, and its renewals to one stream. The member of the grant counts as the renewer, and knew nothing of the other's backlog.

**Fix.** A member with a delayed keep-alive stream says so four times a second: to its peers, and through the log if it does not hear all members. They treat it as a delay of their own streams. Members of 0.4 ignore both messages.
A failover period for every lease without a renewal was rejected, because keys that only have a TTL would always expire 20 s late.

**Cost.** During such a backlog, leases without an open stream get the failover period on all members, so [11.23](11.23-renewal-flood-delays-expiry.md) is no longer confined to one.

**Tests.** `TestDelayedStreamConcernsTheLeasesThatAPeerHasGranted` in `internal/api`, and `TestLoggedDelayOfAStreamConcernsTheLeasesOfOtherMembers` in `internal/replica/lease`.

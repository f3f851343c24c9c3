# Definite answers under a request ID

## Problem

Two answers claimed more than the state could keep. A refusal for space was `ResourceExhausted` even if apply had no room to record it, so a delayed attempt
applied later (bug 2.7). A Lock whose request ID had expired queued again under a generated one, even if a concurrent call had released it (bug 2.4).
Neither fix changes a hash or a stored byte, so both work at feature version 4. Options that are not marked as chosen were rejected by reading the code, and not built.

## Refusals for space

Apply tells the proposer whether a record or a span makes a refusal final (`Result.IsProvisional`). A span covers only growth under a UUIDv7.
So two more cases than the known ones are provisional: a deletion that is refused for the size of its response, and a permanent ID that is refused because the date lies in a span.

| Option | Result |
|---|---|
| Record every refusal | Tried before: the records filled a disk of 128 MiB in 2 minutes. |
| A plain `Unavailable` | The Go client and the proxy would retry in vain, and count each healthy member as failed. Stock clients behind the proxy would get a timeout instead of NOSPACE. |
| Change the error in apply | The IDs that members generate for the puts of Lock have no other attempt, and their stock callers need NOSPACE. |
| **`Unavailable` with a fixed prefix and the cause, for callers that sent an ID** | Chosen. The Go client takes it as the refusal of one attempt. Under its own ID it knows all attempts, and returns the cause if each was refused. |

An independent tester (a model) found a case that this first missed. A Lock whose key crosses a quota creates the key, and is then refused its own put. That refusal is recorded under the attempt's ID alone,
so the call's ID acquired the lock later. It is provisional now. `TestRepeatedLockWithoutSpaceReportsTheOutcomeOfItsLastKey` had demanded the wrong answer.

The Go client and the proxy of release 0.3 retry such a refusal, and end with a timeout, which is true.

Refusals for overload, for access and for a timestamp too far ahead still speak for one attempt. Clients need their codes to back off or to log in again,
and recording them would let callers without any permission store data.

## A Lock that outlives its ID

| Option | Result |
|---|---|
| Queue again | The bug. |
| Always fail | After a crash of its member, the key would stay in the queue under a live lease, with no call that could release it. |
| Join any key of that name and lease | It may be that of a later call, after a release. |
| **Join only the key with the create revision that the call was queued with** | Chosen. The header `tailrace-lock-queued` has that revision, and the client sends it back. The existing join already compares it. |

A graceful stop withdraws the key, so a call under its caller's ID that has waited for over 10 minutes then fails. The error is `FailedPrecondition` with the cause.
`Unavailable` would make the client try every member, although no attempt can succeed: the ID is refused for good, and create revisions never repeat.
Calls under generated IDs, as those of stock clients behind the proxy, fail over at any age as before. A client or a first member of release 0.3 passes no revision, so such a call fails after 10 minutes.

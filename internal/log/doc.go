// Package log orders opaque records in a log of objects, one object per
// position, by racing create-only PUTs.
//
// Safety rests on three rules, none of which involves a clock or a peer:
//
//   - A position's entry is known only from a 200 to a create-only PUT, from a
//     GET, or from a peer that knows it in one of these ways (see decide).
//   - Entries are delivered in position order, with no gap (see commitPrefix).
//   - A store response counts only under a pin (see pinSet).
//
// Those rules assume a store that keeps its objects and honours create-only
// PUTs. tailCheck and auditor notice one that does not, and stop the log.
//
// A member keeps a slot for each position above its committed prefix:
//
//	           proposal, claim notice, or a 404 below the frontier
//	unknown ------------------------------------------------------> open
//	   |                                                             |
//	   |  announcement, fingerprint,           the same, or a 412    |
//	   |  or a peer's committed position                             |
//	   +------------------------> occupied <-------------------------+
//	   |                             |                               |
//	   |                             | GET, or an announcement       | 200 to a PUT,
//	   |  GET                        v with all its batches          | or GET
//	   +------------------------> decided <--------------------------+
//	                                 |
//	                                 v all lower positions are committed
//	                             committed
//
// Only an open slot is claimed, again and again until it is occupied. No arrow
// leads back: a 404 for an occupied slot is a missingEntry. checkInvariants
// asserts the order of these states after each step.
//
// In a large group only a core of members claims, and the others follow it through
// trees (see role and package topology). The rules above are the same in both roles.
//
// Everything else decides only who sends which request when, and so affects
// latency and cost alone. Package pacing computes those times and counts from
// a snapshot, the protocol type applies them without I/O, and Log sends the requests.
package log

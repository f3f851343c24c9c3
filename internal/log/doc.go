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
// Everything else decides only who sends which request when, and so affects
// latency and cost alone. The protocol type makes those decisions without I/O,
// and Log carries them out.
package log

// Package mvcc is a multi-version key-value store on Pebble with etcd's
// revision, range, history and compaction semantics.
//
// Each version of a key is one immutable index row, newest first. The row's
// Pebble key holds everything but the value, and Pebble moves the value to a
// blob file when it flushes, so compactions rewrite only keys and keys-only
// reads touch no values. An event log lists the rows in revision order. It
// serves watch history, drives the removal of compacted rows, and converts key
// counts between revisions.
//
// A large deletion can be deferred: a range tombstone hides its keys at once, and
// later batches write its rows and events (journal/range-deletion.md).
//
// The write-ahead log is off: a crash loses the latest batches, and the store
// reopens at an earlier Commit. journal/storage-layout.md has the measurements
// behind the layout.
package mvcc

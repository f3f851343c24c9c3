package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// ClockNotStarted is the clock start of a lease that was renewed after the last tick.
const ClockNotStarted = -1

const (
	tickRecordVersion       = 1
	activationRecordVersion = 1
)

// activationKey precedes the tick records, whose positions start at 1.
var activationKey = formatTickKey(0)

// LeaseActivation is the first tick of a cluster that was created with leases, from FeatureStrictApply.
// No member counts time toward a TTL before it. It is zero in any other cluster.
type LeaseActivation struct {
	IsPending bool
	Position  uint64
	// Date is the store's time at Position, in Unix milliseconds.
	Date int64
}

func (l *LeaseActivation) encode(w *codec.Writer) {
	w.WriteUint(activationRecordVersion)
	w.WriteUint(l.Position)
	w.WriteInt(l.Date)
}

func (l *LeaseActivation) decode(r *codec.Reader) {
	if version := r.ReadUint(); version != activationRecordVersion {
		r.Fail(fmt.Errorf("%w: lease activation record version %d", mvcc.ErrUnknownFormat, version))
	}
	l.Position, l.Date = r.ReadUint(), r.ReadInt()
	l.IsPending = l.Position == 0
}

// LeaseClock tells a member that did not see a renewal how old it is at least.
// Each tick adds a duration that a member measured after it applied the previous
// tick, so the clock never runs faster than real time.
type LeaseClock struct {
	TickCount uint64
	Millis    int64
}

// LeaseCohort is the leases that start on the lease clock at one tick: the first
// at or after their RenewedPosition. One tick record holds the start of them all,
// so a tick rewrites no lease.
type LeaseCohort struct {
	clockStart atomic.Int64
	// tickPosition is 0 until the tick.
	tickPosition uint64
	leaseCount   int
}

func newLeaseCohort(tickPosition uint64, clockStart int64) *LeaseCohort {
	cohort := &LeaseCohort{tickPosition: tickPosition}
	cohort.clockStart.Store(clockStart)
	return cohort
}

// GetClockStart returns LeaseClock.Millis after the cohort's tick, or
// ClockNotStarted. It may run concurrently with Apply.
func (c *LeaseCohort) GetClockStart() int64 { return c.clockStart.Load() }

// leaseCohorts holds the cohorts that a renewal can join. The others are reachable only from their leases.
type leaseCohorts struct {
	// latest has the last tick record, or is nil. open waits for the next tick.
	latest, open *LeaseCohort
	activation   LeaseActivation
}

func (c *leaseCohorts) selectForRenewal(position uint64) *LeaseCohort {
	if c.latest != nil && c.latest.tickPosition == position {
		return c.latest
	}
	return c.open
}

func formatTickKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixLeaseTick}, position)
}

// setCohort moves lease to cohort, which may be nil.
func (a *applier) setCohort(lease *leaseState, cohort *LeaseCohort) {
	previous := lease.cohort
	if lease.cohort = cohort; cohort != nil {
		cohort.leaseCount++
	}
	if previous != nil {
		previous.leaseCount--
		a.deleteUnusedTick(previous)
	}
}

func (a *applier) deleteUnusedTick(cohort *LeaseCohort) {
	if cohort.leaseCount == 0 && cohort != a.cohorts.latest && cohort != a.cohorts.open {
		a.batch.DeleteMetadata(formatTickKey(cohort.tickPosition))
	}
}

func (a *applier) advanceLeaseClock(tick *command.LeaseTick) {
	isBounded := a.rules.startsLeaseCohorts
	// An entry has at most one tick record.
	if tick.Sequence != a.leaseClock.TickCount || isBounded && a.cohorts.selectForRenewal(a.position) != a.cohorts.open {
		return
	}
	a.leaseClock.TickCount++
	a.leaseClock.Millis += int64(tick.ElapsedMillis)
	a.updateHash(a.leaseClock.Millis)
	if a.cohorts.activation.IsPending {
		a.cohorts.activation = LeaseActivation{Position: a.position, Date: a.entryTimestamp}
		a.writeHashedRecord(activationKey, a.cohorts.activation.encode)
	}
	if isBounded {
		a.startOpenCohort()
	} else {
		a.startEachLease()
	}
}

func (a *applier) startOpenCohort() {
	previous, started := a.cohorts.latest, a.cohorts.open
	started.tickPosition = a.position
	started.clockStart.Store(a.leaseClock.Millis)
	a.cohorts.latest, a.cohorts.open = started, newLeaseCohort(0, ClockNotStarted)
	writeRecord(a.batch, formatTickKey(a.position), func(w *codec.Writer) {
		w.WriteUint(tickRecordVersion)
		w.WriteInt(a.leaseClock.Millis)
	})
	if previous != nil {
		a.deleteUnusedTick(previous)
	}
}

// loadLeases reads the leases, and finds the cohort of each.
func (a *applier) loadLeases(reader mvcc.Reader) error {
	var cohorts []*LeaseCohort
	a.cohorts = leaseCohorts{open: newLeaseCohort(0, ClockNotStarted)}
	if _, err := readRecord(reader, activationKey, a.cohorts.activation.decode); err != nil {
		return err
	}
	if err := scanRecords(reader, formatTickKey(1), []byte{prefixLeaseTick + 1}, func(key, value []byte) error {
		return decodeRecord(key, value, func(r *codec.Reader) {
			if version := r.ReadUint(); version != tickRecordVersion {
				r.Fail(fmt.Errorf("%w: tick record version %d", mvcc.ErrUnknownFormat, version))
			}
			a.cohorts.latest = newLeaseCohort(binary.BigEndian.Uint64(key[1:]), r.ReadInt())
			cohorts = append(cohorts, a.cohorts.latest)
		})
	}); err != nil {
		return err
	}
	cohorts = append(cohorts, a.cohorts.open)
	return scanLeases(reader, func(stored Lease) {
		lease := &leaseState{Lease: stored}
		a.leases[lease.ID] = lease
		if lease.ClockStart == ClockNotStarted {
			index, _ := slices.BinarySearchFunc(cohorts[:len(cohorts)-1], lease.RenewedPosition, func(cohort *LeaseCohort, position uint64) int {
				return cmp.Compare(cohort.tickPosition, position)
			})
			a.setCohort(lease, cohorts[index])
		}
	})
}

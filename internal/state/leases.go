package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// An expiry is void once it is further than both limits from its proposer's
// state. Positions alone are too short under load, where they advance 100 times a
// second; log time alone fails on an idle cluster, where it stands still.
const (
	expiryPositionLimit = 16
	expiryMillisLimit   = 3000
)

// expiryWork fits 1,000 leases with one key each. An expiry may do that much whatever the debt, because
// its proposer waits for it, and more only for its first lease. It is an apply rule.
var expiryWork = work{keys: 20 << 10, bytes: 256 << 10}

// timedLeaseVersion is the version of the lease record that has RenewedDate. It is stored
// negated, because the first version has no number and starts with a positive TTL.
const timedLeaseVersion = 2

// Lease is the replicated state of a lease.
type Lease struct {
	ID int64
	// TTL is in seconds.
	TTL int64
	// RenewedPosition is the position of the grant or the last renewal.
	RenewedPosition uint64
	// RenewedDate is the store's time at RenewedPosition in Unix milliseconds, or 0 if
	// it is unknown. It is stored from FeatureBoundedApply.
	RenewedDate int64
	// ClockStart is LeaseClock.Millis after the first tick that followed the renewal.
	// From FeatureBoundedApply it stays ClockNotStarted, and a LeaseCohort holds that value.
	ClockStart int64
}

// LeaseChange is the new state of a lease, or its removal.
type LeaseChange struct {
	Lease
	// Cohort is nil if ClockStart is set.
	Cohort    *LeaseCohort
	IsRemoved bool
	// IsOwnRenewal means that the grant or renewal is from a batch with NeedsResults. It is local to the member.
	IsOwnRenewal bool
}

// LeaseChanges brings a member's lease timers up to Position.
type LeaseChanges struct {
	Position   uint64
	LogTime    int64
	Clock      LeaseClock
	Activation LeaseActivation
	Changes    []LeaseChange
}

// leaseWriter is a user under one version of the permissions.
type leaseWriter struct {
	permissions *auth.State
	user        string
	isMetered   bool
}

type leaseState struct {
	Lease
	cohort *LeaseCohort
	// authorized caches who may write every attached key, so that a put does
	// not scan them. It stays true when a key is attached, because that put has
	// just made its own sender the cached user.
	authorized leaseWriter
	// authorizedThrough is the last position at which that result may be used.
	authorizedThrough uint64
}

func (l *Lease) encode(w *codec.Writer) {
	if l.RenewedDate != 0 {
		w.WriteInt(-timedLeaseVersion)
		w.WriteInt(l.RenewedDate)
	}
	w.WriteInt(l.TTL)
	w.WriteUint(l.RenewedPosition)
	w.WriteInt(l.ClockStart)
}

func (l *Lease) decode(r *codec.Reader) {
	if l.TTL = r.ReadInt(); l.TTL == -timedLeaseVersion {
		l.RenewedDate, l.TTL = r.ReadInt(), r.ReadInt()
	} else if l.TTL < 0 {
		r.Fail(fmt.Errorf("%w: lease record version %d", mvcc.ErrUnknownFormat, -l.TTL))
	}
	l.RenewedPosition, l.ClockStart = r.ReadUint(), r.ReadInt()
}

// selectStoredDate returns the RenewedDate to store under settings.
func selectStoredDate(rules rules, date int64) int64 {
	if !rules.storesRenewalDate {
		return 0
	}
	return date
}

func scanLeases(reader mvcc.Reader, visit func(Lease)) error {
	return scanRecords(reader, []byte{prefixLease}, []byte{prefixLease + 1}, func(key, value []byte) error {
		lease := Lease{ID: int64(binary.BigEndian.Uint64(key[1:]))}
		if err := decodeRecord(key, value, lease.decode); err != nil {
			return err
		}
		visit(lease)
		return nil
	})
}

// SnapshotLeases returns every lease as a change. It must not run concurrently with Apply.
func (m *Machine) SnapshotLeases() LeaseChanges {
	changes := make([]LeaseChange, 0, len(m.applier.leases))
	for _, lease := range m.applier.selectLeases(func(*leaseState) bool { return true }) {
		changes = append(changes, LeaseChange{Lease: lease.Lease, Cohort: lease.cohort})
	}
	return m.applier.newLeaseChanges(changes)
}

func (a *applier) newLeaseChanges(changes []LeaseChange) LeaseChanges {
	return LeaseChanges{Position: a.position, LogTime: a.logTime, Clock: a.leaseClock, Activation: a.cohorts.activation, Changes: changes}
}

// selectLeases returns the matching leases in ID order.
func (a *applier) selectLeases(matches func(*leaseState) bool) []*leaseState {
	var selected []*leaseState
	for _, lease := range a.leases {
		if matches(lease) {
			selected = append(selected, lease)
		}
	}
	slices.SortFunc(selected, func(x, y *leaseState) int { return cmp.Compare(x.ID, y.ID) })
	return selected
}

func (a *applier) storeLease(lease *leaseState) {
	a.writeHashedRecord(formatLeaseKey(prefixLease, lease.ID, nil), lease.encode)
	a.leaseChanges = append(a.leaseChanges, LeaseChange{Lease: lease.Lease, Cohort: lease.cohort, IsOwnRenewal: a.needsResult})
}

func (a *applier) grantLease(request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	id := request.ID
	if a.leases[id] != nil {
		return nil, rpctypes.ErrGRPCLeaseExist
	}
	for id == 0 || a.leases[id] != nil {
		a.updateHash(id)
		id = int64(a.hash >> 1)
	}
	a.leases[id] = &leaseState{Lease: Lease{ID: id, TTL: max(request.TTL, command.MinLeaseTTL)}}
	a.leaseCount++
	return &pb.LeaseGrantResponse{Header: a.query.newHeader(), ID: id, TTL: a.renewLease(id)}, nil
}

// renewLease returns the TTL, or 0 if the lease is missing.
func (a *applier) renewLease(id int64) int64 {
	lease := a.leases[id]
	if lease == nil {
		return 0
	}
	lease.RenewedPosition, lease.RenewedDate = a.position, selectStoredDate(a.rules, a.getDate())
	if a.rules.datesLeasesByEntry {
		lease.RenewedDate = a.entryTimestamp
	}
	lease.ClockStart = ClockNotStarted
	a.setCohort(lease, a.cohorts.selectForRenewal(a.position))
	a.storeLease(lease)
	return lease.TTL
}

// repeatGrant completes the stored response to a retry, and reports whether its lease exists. From FeatureStrictApply it
// promises no TTL, so that the proposer renews the lease only if a client still waits. A late hedge then does not extend it.
func (a *applier) repeatGrant(grant *pb.LeaseGrantResponse) bool {
	if !a.rules.repeatsGrantWithoutRenewal {
		return a.renewLease(grant.ID) != 0
	}
	grant.TTL = 0
	return a.leases[grant.ID] != nil
}

func (a *applier) executeRenew(id int64) *pb.LeaseKeepAliveResponse {
	ttl := a.renewLease(id)
	if a.query.budget.isExceeded() {
		return nil
	}
	return &pb.LeaseKeepAliveResponse{Header: a.query.newHeader(), ID: id, TTL: ttl}
}

// revokeLease deletes the attached keys in one revision, in key order.
func (a *applier) revokeLease(id int64) error {
	if a.leases[id] == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	return a.removeLease(id, false)
}

// removeLease is revokeLease for an existing lease. It passes mustFitExpiryWork to measureAttachedKeys.
func (a *applier) removeLease(id int64, mustFitExpiryWork bool) error {
	keys, err := a.measureAttachedKeys(id, mustFitExpiryWork)
	if err != nil {
		return err
	}
	if !a.meter.hasRoom(keys.cost) {
		a.meter.add(work{keys: keys.cost.keys / writeCost}) // The measurement was work too.
		return ErrDeferred
	}
	a.meter.add(keys.cost)
	a.setCohort(a.leases[id], nil)
	delete(a.leases, id)
	a.leaseCount--
	a.batch.DeleteMetadata(formatLeaseKey(prefixLease, id, nil))
	a.leaseChanges = append(a.leaseChanges, LeaseChange{Lease: Lease{ID: id}, IsRemoved: true})
	a.updateHash(id)
	return a.deleteAttachedKeys(id, keys)
}

// expireLeases skips each lease that was renewed, or granted again, after the
// position that the proposer had applied.
func (a *applier) expireLeases(expiry *command.LeaseExpire) error {
	if expiry.Position >= a.position ||
		a.position-expiry.Position > expiryPositionLimit && a.logTime-expiry.LogTime > expiryMillisLimit {
		return nil
	}
	a.meter.raiseAllowance(expiryWork)
	// The first lease would otherwise wait for an entry without debt, which costly commands can always take first.
	mustFitExpiryWork := a.rules.prioritizesDeletions && a.meter.allowance == expiryWork && !a.hasDeletionBacklog()
	for _, id := range expiry.IDs {
		if lease := a.leases[id]; lease == nil || lease.RenewedPosition > expiry.Position {
			continue
		}
		if err := a.removeLease(id, mustFitExpiryWork); errors.Is(err, ErrDeferred) {
			return nil // The remaining leases stay overdue, so a member proposes their expiry again.
		} else if err != nil {
			return err
		}
		if a.isAtRevisionLimit(a.batch.EndTransaction()) {
			return nil
		}
		if mustFitExpiryWork = false; a.meter.allowance.exceeds(expiryWork) {
			a.meter.allowance = expiryWork
		}
	}
	return nil
}

package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Options configures Open. The fields from Directory on are those of mvcc.Options.
type Options struct {
	ClusterID uint64
	// InitialSettings apply until the log changes them. They are mandatory, and the same on all members.
	InitialSettings command.Settings
	// MaxLeaseCount, unless 0, is the number of leases above which Open does not load them and Apply fails.
	MaxLeaseCount int64

	Directory     string
	FS            vfs.FS
	CacheSize     int64
	Deterministic bool
	Logger        *slog.Logger
	OnFailure     func(error)
	Partial       mvcc.PartialFiles
	IsTransient   bool
	DefersPreload bool

	// bucketLimits lets tests reach those limits.
	bucketLimits bucketLimits
}

// snapshot is the part of the state that readers get from memory. A copy shares
// only immutable data with the original.
type snapshot struct {
	progress
	settings command.Settings
	rules    rules
	alarms   []alarm
	auth     *auth.State
	catalog  catalog.Catalog
	calendar calendar

	clock          clockState
	responseAges   responseAges
	checkpointAges checkpointAges
	dateReturn     dateReturn

	pastAuth authHistory

	compactionRequest   compactionRequest
	isMeasuringPrefixes bool
	hasRetryHolds       bool
	// responseBytes is what the stored responses count toward the quota.
	responseBytes int64
	// markedHistoryBytes is the totalHistoryBytes of the newest mark. Apply does not read it.
	markedHistoryBytes int64
	// lastRotation is not stored, and Apply does not read it.
	lastRotation tokenKeyRotation
}

// tokenKeyRotation has the store's revision at the replacement of a token key.
type tokenKeyRotation struct {
	replacedKeyID uint32
	revision      int64
}

// Machine is the state of one member. Apply and SnapshotLeases belong to one
// task; every other method is safe for concurrent use and never waits for Apply.
type Machine struct {
	options Options
	store   *mvcc.Store
	applier applier
	// scanSlots is shared by the long reads.
	scanSlots chan struct{}
	// applyErr makes a failure permanent: the applier's memory is ahead of the store.
	applyErr error

	// committed is stored after each commit, so a view opened later includes its position.
	committed atomic.Pointer[snapshot]
	// newestAuth is stored before each commit, so no view opened earlier is ahead of it.
	newestAuth atomic.Pointer[auth.State]
}

// Open opens or creates the state in options.Directory.
func Open(options Options) (*Machine, error) { return openMachine(options, false) }

// OpenReadOnly opens the existing state in options.Directory for reading,
// whichever cluster it belongs to. It ignores options.ClusterID.
func OpenReadOnly(options Options) (*Machine, error) { return openMachine(options, true) }

func openMachine(options Options, readOnly bool) (*Machine, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	store, err := openStore(options, readOnly)
	if err != nil {
		return nil, err
	}
	m := &Machine{options: options, store: store, scanSlots: newScanSlots()}
	if readOnly {
		err = m.adoptClusterID()
	}
	if err == nil {
		err = m.load(readOnly)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open state in %s: %w", options.Directory, err), store.Close())
	}
	return m, nil
}

func (o Options) validate() error {
	if o.InitialSettings == (command.Settings{}) {
		return fmt.Errorf("the options of the state in %s have no InitialSettings", o.Directory)
	}
	return nil
}

func (o Options) toStoreOptions() mvcc.Options {
	return mvcc.Options{
		Directory:     o.Directory,
		FS:            o.FS,
		CacheSize:     o.CacheSize,
		Deterministic: o.Deterministic,
		Logger:        o.Logger,
		OnFailure:     o.OnFailure,
		Partial:       o.Partial,
		IsTransient:   o.IsTransient,
		DefersPreload: o.DefersPreload,
	}
}

func openStore(options Options, readOnly bool) (*mvcc.Store, error) {
	storeOptions := options.toStoreOptions()
	storeOptions.ReadOnly = readOnly
	return mvcc.Open(storeOptions)
}

func readProgress(reader mvcc.Reader, clusterID uint64) (progress, error) {
	stored := progress{clusterID: clusterID, hash: clusterID}
	if _, err := readRecord(reader, []byte{prefixProgress}, stored.decodeProgress); err != nil {
		return progress{}, err
	}
	if stored.clusterID != clusterID {
		return progress{}, fmt.Errorf("%w: it has cluster ID %x, expected %x", ErrWrongCluster, stored.clusterID, clusterID)
	}
	return stored, nil
}

// readTimeRecords loads the progress, and what decides the date and the validity of request IDs.
func (s *snapshot) readTimeRecords(reader mvcc.Reader, clusterID uint64) (err error) {
	s.progress, err = readProgress(reader, clusterID)
	_, calendarErr := readRecord(reader, []byte{prefixCalendar}, s.calendar.decode)
	_, clockErr := readRecord(reader, []byte{prefixClock}, s.clock.decode)
	_, agesErr := readRecord(reader, []byte{prefixResponseAges}, s.responseAges.decode)
	_, returnErr := readRecord(reader, []byte{prefixDateReturn}, s.dateReturn.decode)
	return cmp.Or(err, calendarErr, clockErr, agesErr, returnErr)
}

func (m *Machine) adoptClusterID() error {
	view, err := m.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	var stored progress
	_, err = readRecord(view, []byte{prefixProgress}, stored.decodeProgress)
	m.options.ClusterID = stored.clusterID
	return err
}

func (m *Machine) load(readOnly bool) error {
	view, err := m.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	a := &m.applier
	a.setSettings(m.options.InitialSettings)
	a.leases = map[int64]*leaseState{}
	a.responses, a.query.compareBuffer = newResponseStore(cmp.Or(m.options.bucketLimits, defaultBucketLimits)), new(mvcc.ReadBuffer)
	if err := a.readTimeRecords(view, m.options.ClusterID); err != nil {
		return err
	}
	for _, record := range []struct {
		prefix byte
		decode func(*codec.Reader)
	}{
		{prefixBatches, a.batches.decode},
		{prefixMarks, a.decodeMarks},
		{prefixCheckpointAges, a.decodeCheckpointAges},
		{prefixDebt, a.meter.decodeDebt},
		{prefixHolds, a.holds.decode},
		{prefixAlarms, a.decodeAlarms},
		{prefixCatalog, a.decodeCatalog},
		{prefixChurn, a.churn.decode},
		{prefixResponseUsage, a.responseUsage.decode},
		{prefixCompactionRequest, a.compactionRequest.decode},
		{prefixSettings, func(r *codec.Reader) { a.setSettings(command.DecodeSettings(r)) }},
	} {
		if _, err := readRecord(view, []byte{record.prefix}, record.decode); err != nil {
			return err
		}
	}
	a.responseBytes, a.hasRetryHolds = a.responseUsage.sumBytes(), len(a.holds.retries) > 0
	a.query.meter, a.query.isInWrite, a.eventLimit = &a.meter, true, defaultEventLimit
	if a.auth, err = readAuth(view); err != nil {
		return err
	}
	a.origins.startRevision, a.origins.startDate = view.Stats().Revision, a.getDate()
	a.origins.observeBounds(a.getDateBounds())
	if a.accounts, err = readPrefixAccounts(view, a.settings.PrefixQuotas.ToMap()); err != nil {
		return err
	}
	a.isMeasuringPrefixes = a.accounts.isMeasuring()
	m.newestAuth.Store(a.auth)
	m.committed.Store(new(a.snapshot))
	if !readOnly {
		if err := a.responses.loadResidents(view); err != nil {
			return err
		}
	}
	if m.applyErr = m.CheckLeaseCount(); m.applyErr == nil {
		return a.loadLeases(view)
	}
	return nil
}

// SetEventLimit bounds the memory of Applied.Events. It must not run concurrently with Apply.
func (m *Machine) SetEventLimit(maxBytes int64) { m.applier.eventLimit = maxBytes }

// Close closes the store.
func (m *Machine) Close() error { return m.store.Close() }

// Flush makes everything applied so far survive a restart.
func (m *Machine) Flush() error { return m.store.Flush() }

// Checkpoint writes a copy of the state to directory, and returns the position
// and hash that it reads back from the copy.
func (m *Machine) Checkpoint(directory string) (position, hash uint64, err error) {
	if err := m.store.Checkpoint(directory); err != nil {
		return 0, 0, err
	}
	const cacheSize = 1 << 20
	options := m.options
	options.Directory, options.CacheSize, options.OnFailure = directory, cacheSize, nil
	store, err := openStore(options, true)
	if err != nil {
		return 0, 0, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	view, err := store.NewView()
	if err != nil {
		return 0, 0, err
	}
	defer view.Close()
	stored, err := readProgress(view, options.ClusterID)
	return stored.position, stored.hash, err
}

// Store returns the underlying store, for reading.
func (m *Machine) Store() *mvcc.Store { return m.store }

// Position returns the last applied position, or 0.
func (m *Machine) Position() uint64 { return m.committed.Load().position }

// LogTime returns the time in which batches expire. It follows the entries' timestamps, but never moves back.
func (m *Machine) LogTime() int64 { return m.committed.Load().logTime }

// Hash returns the running hash of apply results. It depends on the log alone.
func (m *Machine) Hash() uint64 { return m.committed.Load().hash }

// Revision returns the current revision.
func (m *Machine) Revision() int64 { return m.store.Revision() }

// Settings returns the current settings.
func (m *Machine) Settings() command.Settings { return m.committed.Load().settings }

// Auth returns the auth state. The pointer changes whenever the state does.
func (m *Machine) Auth() *auth.State { return m.committed.Load().auth }

// GetRotationRevision returns the last revision under the token key keyID, or 0 unless it is the last key replaced since Open.
func (m *Machine) GetRotationRevision(keyID uint32) int64 {
	if rotation := m.committed.Load().lastRotation; rotation.replacedKeyID == keyID {
		return rotation.revision
	}
	return 0
}

// Catalog returns the checkpoint catalog.
func (m *Machine) Catalog() catalog.Catalog { return m.committed.Load().catalog }

// LeaseCount returns the number of leases.
func (m *Machine) LeaseCount() int64 { return m.committed.Load().leaseCount }

// UsedBytes returns the size that is compared with Settings.QuotaBytes.
func (m *Machine) UsedBytes() int64 { return m.committed.Load().getUsedBytes(m.store.Stats()) }

// Alarms returns the active alarms. An exhausted quota shows as NOSPACE with member ID 0.
func (m *Machine) Alarms() []*pb.AlarmMember {
	return m.committed.Load().listAlarms(m.store.Stats(), pb.AlarmType_NONE)
}

// Prefetch warms the caches for commands that will be applied soon.
func (m *Machine) Prefetch(commandLists ...[]command.Command) {
	var keys [][]byte
	for _, commands := range commandLists {
		keys = appendWrittenKeys(slices.Grow(keys, len(commands)), commands)
	}
	m.store.Prefetch(keys...)
}

// appendWrittenKeys appends the single keys that commands compare or are likely to write.
func appendWrittenKeys(keys [][]byte, commands []command.Command) [][]byte {
	addKey := func(key, end []byte) {
		// A compare-and-swap names its key several times in a row.
		if len(key) != 0 && len(end) == 0 && (len(keys) == 0 || !bytes.Equal(key, keys[len(keys)-1])) {
			keys = append(keys, key)
		}
	}
	for i := range commands {
		c := &commands[i]
		addKey(c.Put.GetKey(), nil)
		addKey(c.DeleteRange.GetKey(), c.DeleteRange.GetRangeEnd())
		for _, compare := range c.Txn.GetCompare() {
			addKey(compare.GetKey(), compare.GetRangeEnd())
		}
		for _, operation := range c.Txn.GetSuccess() {
			addKey(operation.GetRequestPut().GetKey(), nil)
			addKey(operation.GetRequestDeleteRange().GetKey(), operation.GetRequestDeleteRange().GetRangeEnd())
		}
	}
	return keys
}

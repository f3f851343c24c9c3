package state

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Contents is what moves from one cluster to another: the state at one
// revision, without history. Scans may be repeated and may run concurrently.
// The arguments of visit are valid only during the call.
type Contents interface {
	GetSummary() Summary
	// ScanKeys visits the keys in ascending order.
	ScanKeys(visit func(*mvccpb.KeyValue) error) error
	// ScanRequestIDs visits the permanently remembered request IDs in ascending order.
	ScanRequestIDs(visit func(id, record []byte) error) error
}

// Summary is the part of Contents that a member holds in memory.
type Summary struct {
	Revision, KeyCount int64
	// RequestFloor is above the timestamp of every UUIDv7 request ID that has taken effect. It is 0 only for etcd.
	RequestFloor int64
	// FutureRequests is nil if it would refuse the same IDs as RequestFloor, and in a backup of a release up to 0.2.
	FutureRequests *FutureRequests
	Settings       command.Settings
	// Auth has its token key redacted.
	Auth *auth.State
	// LeaseTTLs maps lease IDs to granted TTLs in seconds.
	LeaseTTLs map[int64]int64
}

// Export is the Contents of a Machine. It delays the release of disk space until Close.
type Export struct {
	view    *mvcc.View
	summary Summary
	// reader is view, under pacer if that is set.
	reader mvcc.Reader
	pacer  *readPacer
}

// Export returns the current contents, if identity has the root role.
func (m *Machine) Export(identity auth.Identity) (*Export, error) { return m.openExport(identity, nil) }

// ExportPaced is Export for a serving member. Its scans must not run concurrently. They take turns with
// the other long reads, as does the caller's work on each key, and they stop when ctx ends.
// The caller must wait for a client only within a writer from WrapOutput.
func (m *Machine) ExportPaced(ctx context.Context, identity auth.Identity) (*Export, error) {
	return m.openExport(identity, m.newPacer(ctx))
}

func (m *Machine) openExport(identity auth.Identity, pacer *readPacer) (*Export, error) {
	view, err := m.openView(func(permissions *auth.State, _ mvcc.Reader) error { return permissions.CheckAdmin(identity) })
	if err != nil {
		return nil, err
	}
	e := &Export{view: view, reader: view, pacer: pacer}
	if pacer != nil {
		e.reader = pacer.wrapReader(view)
	}
	// Every field comes from the view, because Apply may have advanced since it was opened.
	e.summary = Summary{
		Revision: view.Stats().Revision, KeyCount: view.Stats().KeyCount, LeaseTTLs: map[int64]int64{},
		Settings: m.options.InitialSettings,
	}
	_, settingsErr := readRecord(view, []byte{prefixSettings}, func(r *codec.Reader) { e.summary.Settings = command.DecodeSettings(r) })
	permissions, authErr := readAuth(e.reader)
	leasesErr := scanLeases(e.reader, func(lease Lease) { e.summary.LeaseTTLs[lease.ID] = lease.TTL })
	future, requestFloor, floorErr := readFutureRequests(e.reader, m.options.ClusterID)
	if err := cmp.Or(settingsErr, authErr, leasesErr, floorErr); err != nil {
		e.Close()
		return nil, err
	}
	if e.summary.RequestFloor = requestFloor; requestFloor > future.floor {
		e.summary.FutureRequests = future
	}
	e.summary.Auth = permissions.RedactTokenKey()
	return e, nil
}

// Close releases the export.
func (e *Export) Close() {
	if e.pacer != nil {
		e.pacer.releaseSlot()
	}
	e.view.Close()
}

// WrapOutput returns a writer that gives up the turn of a paced export while output blocks.
func (e *Export) WrapOutput(output io.Writer) io.Writer { return pacedWriter{output, e.pacer} }

type pacedWriter struct {
	output io.Writer
	pacer  *readPacer
}

func (w pacedWriter) Write(data []byte) (int, error) {
	w.pacer.releaseSlot()
	count, err := w.output.Write(data)
	if err == nil && !w.pacer.advance(sliceKeys) {
		err = w.pacer.err
	}
	return count, err
}

// GetSummary implements Contents.
func (e *Export) GetSummary() Summary { return e.summary }

// ScanKeys implements Contents.
func (e *Export) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	var visitErr error
	err := e.reader.Scan(mvcc.Query{Key: []byte{0}, End: []byte{0}}, func(keyValue *mvccpb.KeyValue) bool {
		visitErr = visit(keyValue)
		return visitErr == nil
	})
	return cmp.Or(err, visitErr)
}

// ScanRequestIDs implements Contents.
func (e *Export) ScanRequestIDs(visit func(id, record []byte) error) error {
	return scanRecords(e.reader, []byte{prefixRequestID}, []byte{prefixRequestID + 1}, func(key, value []byte) error { return visit(key[1:], value) })
}

// Encode appends the summary to w. Equal summaries have equal encodings.
func (s *Summary) Encode(w *codec.Writer) {
	w.WriteInt(s.Revision)
	w.WriteInt(s.KeyCount)
	w.WriteInt(s.RequestFloor)
	s.Settings.Encode(w)
	s.Auth.Encode(w)
	w.WriteCount(len(s.LeaseTTLs))
	for _, id := range slices.Sorted(maps.Keys(s.LeaseTTLs)) {
		w.WriteInt(id)
		w.WriteInt(s.LeaseTTLs[id])
	}
	if s.FutureRequests != nil {
		s.FutureRequests.encode(w)
	}
}

// DecodeSummary reads what Summary.Encode wrote, which must be the rest of r.
func DecodeSummary(r *codec.Reader) Summary {
	s := Summary{
		Revision: r.ReadInt(), KeyCount: r.ReadInt(), RequestFloor: r.ReadInt(),
		Settings: command.DecodeSettings(r), Auth: auth.DecodeState(r), LeaseTTLs: map[int64]int64{},
	}
	for range r.ReadCount() {
		id := r.ReadInt()
		s.LeaseTTLs[id] = r.ReadInt()
	}
	if r.HasMore() {
		s.FutureRequests = decodeFutureRequests(r)
	}
	return s
}

// EncodeFutureRequests writes future for a format that stores it apart from its Summary.
func EncodeFutureRequests(w *codec.Writer, future *FutureRequests) { future.encode(w) }

// ParseFutureRequests reads what EncodeFutureRequests wrote.
func ParseFutureRequests(encoded []byte) (*FutureRequests, error) {
	r := codec.NewReader(encoded)
	future := decodeFutureRequests(r)
	return future, r.Finish()
}

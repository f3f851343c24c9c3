package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// These are apply rules: changing one needs a new feature version.
const (
	// spansPerQuota is the number of historySpans that fill a quota. A compaction
	// within a span frees none of it, so the usage is too high by at most one span.
	spansPerQuota = 32
	maxSpanCount  = 2 * spansPerQuota
	// busyMeasurementCost is the keys that an entry measures for new quotas, and idleMeasurementCost those of one with a DeletionStep.
	busyMeasurementCost = 2 << 10
	idleMeasurementCost = 32 << 10
)

// quotaRecordVersion covers the records of prefix quotas and of churn.
const quotaRecordVersion = 1

// historySpan is history that the events through lastRevision created.
type historySpan struct{ lastRevision, byteCount int64 }

// prefixAccount is the usage of one prefix with a quota (journal/quotas.md).
type prefixAccount struct {
	prefix     []byte
	quotaBytes int64
	// parent has the longest other prefix that prefix starts with, or is nil.
	parent *prefixAccount
	// plannedBytes is the size of the current command's puts that checkPrefixQuotas has admitted.
	plannedBytes int64
	// isDirty is set while the record differs from the remaining fields.
	isDirty bool

	// cursor is the first key that liveBytes does not cover yet, or empty once it covers all.
	cursor    []byte
	liveBytes int64
	spans     []historySpan
}

func (p *prefixAccount) getHistoryBytes(compactedRevision int64) (byteCount int64) {
	for _, span := range p.spans {
		if span.lastRevision > compactedRevision {
			byteCount += span.byteCount
		}
	}
	return byteCount
}

func (p *prefixAccount) addHistory(change mvcc.SizeChange, compactedRevision int64) {
	if change.HistoryBytes == 0 || change.Revision <= compactedRevision {
		return
	}
	for len(p.spans) > 0 && p.spans[0].lastRevision <= compactedRevision {
		p.spans = p.spans[1:]
	}
	if count := len(p.spans); count == 0 || count < maxSpanCount && p.spans[count-1].byteCount+change.HistoryBytes > p.quotaBytes/spansPerQuota {
		p.spans = append(p.spans, historySpan{})
	}
	newest := &p.spans[len(p.spans)-1]
	newest.lastRevision, newest.byteCount = max(newest.lastRevision, change.Revision), newest.byteCount+change.HistoryBytes
}

func (p *prefixAccount) formatRecordKey() []byte { return append([]byte{prefixQuota}, p.prefix...) }

func (p *prefixAccount) encode(w *codec.Writer) {
	w.WriteUint(quotaRecordVersion)
	w.WriteBytes(p.cursor)
	w.WriteInt(p.liveBytes)
	codec.WriteList(w, p.spans, func(w *codec.Writer, span historySpan) {
		w.WriteInt(span.lastRevision)
		w.WriteInt(span.byteCount)
	})
}

func (p *prefixAccount) decode(r *codec.Reader) {
	readQuotaRecordVersion(r)
	p.cursor, p.liveBytes = r.ReadBytes(), r.ReadInt()
	p.spans = codec.ReadList(r, func() historySpan { return historySpan{r.ReadInt(), r.ReadInt()} })
}

func readQuotaRecordVersion(r *codec.Reader) {
	if version := r.ReadUint(); version != quotaRecordVersion {
		r.Fail(fmt.Errorf("%w: quota record version %d", mvcc.ErrUnknownFormat, version))
	}
}

// prefixAccounts holds an account for each of Settings.PrefixQuotas, in ascending order of prefix.
type prefixAccounts []*prefixAccount

// newPrefixAccounts keeps those accounts of previous whose prefix still has a quota.
func newPrefixAccounts(quotas map[string]int64, previous prefixAccounts) (accounts prefixAccounts) {
	for _, name := range slices.Sorted(maps.Keys(quotas)) {
		prefix := []byte(name)
		account := previous.findInnermost(prefix)
		if account == nil || len(account.prefix) != len(prefix) {
			account = &prefixAccount{prefix: prefix, cursor: prefix, isDirty: true}
		}
		account.quotaBytes = quotas[name]
		accounts = append(accounts, account)
	}
	for index, account := range accounts {
		account.parent = accounts[:index].findInnermost(account.prefix)
	}
	return accounts
}

// findInnermost returns the account with the longest prefix of key, or nil. Its parents are the other matches.
func (l prefixAccounts) findInnermost(key []byte) *prefixAccount {
	index := sort.Search(len(l), func(index int) bool { return bytes.Compare(l[index].prefix, key) > 0 })
	if index == 0 {
		return nil
	}
	account := l[index-1]
	for account != nil && !bytes.HasPrefix(key, account.prefix) {
		account = account.parent
	}
	return account
}

// readPrefixAccounts starts to measure a prefix that has no record, as after a restore from a backup.
func readPrefixAccounts(reader mvcc.Reader, quotas map[string]int64) (prefixAccounts, error) {
	accounts := newPrefixAccounts(quotas, nil)
	for _, account := range accounts {
		found, err := readRecord(reader, account.formatRecordKey(), account.decode)
		if err != nil {
			return nil, err
		}
		account.isDirty = !found
	}
	return accounts, nil
}

func (l prefixAccounts) isMeasuring() bool {
	return slices.ContainsFunc(l, func(account *prefixAccount) bool { return len(account.cursor) > 0 })
}

// configurePrefixQuotas follows a change of Settings.PrefixQuotas.
func (a *applier) configurePrefixQuotas() {
	quotas := a.settings.PrefixQuotas.ToMap()
	for _, account := range a.accounts {
		if quotas[string(account.prefix)] == 0 {
			a.batch.DeleteMetadata(account.formatRecordKey())
		}
	}
	a.accounts = newPrefixAccounts(quotas, a.accounts)
	a.isMeasuringPrefixes = a.accounts.isMeasuring()
	a.observeSizes()
}

// observeSizes makes the batch report its changes, unless no prefix has a quota.
func (a *applier) observeSizes() {
	if len(a.accounts) == 0 {
		return
	}
	batch := a.batch
	batch.ObserveSizes(func(key []byte, change mvcc.SizeChange) {
		for account := a.accounts.findInnermost(key); account != nil; account = account.parent {
			if len(account.cursor) == 0 || bytes.Compare(key, account.cursor) < 0 {
				account.liveBytes += change.LiveBytes
			}
			account.addHistory(change, batch.Stats().CompactedRevision)
			account.isDirty = true
		}
	})
}

// measurePrefixes runs after each entry. It counts a bounded part of the keys that preceded their quota.
func (a *applier) measurePrefixes() error {
	if !a.isMeasuringPrefixes {
		return nil
	}
	remainingCost := int64(busyMeasurementCost)
	if a.isIdleStep() {
		remainingCost = idleMeasurementCost
	}
	for _, account := range a.accounts {
		if len(account.cursor) == 0 || remainingCost <= 0 {
			continue
		}
		// The last byte of UTF-8 is never 0xff.
		end := bytes.Clone(account.prefix)
		end[len(end)-1]++
		liveBytes, cost, cursor, err := a.batch.MeasureKeys(account.cursor, end, remainingCost)
		if err != nil {
			return err
		}
		account.liveBytes, account.cursor, account.isDirty = account.liveBytes+liveBytes, cursor, true
		remainingCost -= seekCost + cost
		a.updateHash(account.liveBytes)
	}
	a.isMeasuringPrefixes = a.accounts.isMeasuring()
	return nil
}

func (a *applier) storePrefixAccounts() {
	for _, account := range a.accounts {
		if account.isDirty {
			writeRecord(a.batch, account.formatRecordKey(), account.encode)
			account.isDirty = false
		}
	}
}

func (a *applier) resetPlannedAccounts() {
	for _, account := range a.plannedAccounts {
		account.plannedBytes = 0
	}
	a.plannedAccounts = a.plannedAccounts[:0]
}

// checkPrefixQuotas refuses a put of key under a prefix whose quota is exhausted.
// From FeatureStrictApply on, the earlier puts of its transaction count.
func (a *applier) checkPrefixQuotas(key []byte, valueSize int64) error {
	for account := a.accounts.findInnermost(key); account != nil; account = account.parent {
		historyBytes := account.getHistoryBytes(a.batch.Stats().CompactedRevision)
		if liveBytes := account.liveBytes + account.plannedBytes; liveBytes+historyBytes >= account.quotaBytes {
			if historyBytes > 0 {
				a.requestCompaction(causePrefixQuota)
			}
			return prefixQuotaError{status.Newf(codes.ResourceExhausted,
				"tailrace: prefix %q has used its quota of %d bytes, with %d of keys and values and %d of history; "+
					"delete keys and compact, or raise it with tailrace settings --prefix-quota", account.prefix, account.quotaBytes, liveBytes, historyBytes)}
		}
		if a.rules.countsPlannedPuts {
			if account.plannedBytes == 0 {
				a.plannedAccounts = append(a.plannedAccounts, account)
			}
			account.plannedBytes += int64(len(key)) + valueSize
		}
	}
	return nil
}

// prefixQuotaError is a kind of ErrGRPCNoSpace, so a request ID does not remember it below FeatureStrictApply.
type prefixQuotaError struct{ status *status.Status }

func (e prefixQuotaError) Error() string              { return e.status.Err().Error() }
func (e prefixQuotaError) GRPCStatus() *status.Status { return e.status }
func (prefixQuotaError) Is(target error) bool         { return target == rpctypes.ErrGRPCNoSpace }

// PrefixUsage is the use of one of Settings.PrefixQuotas.
type PrefixUsage struct {
	Prefix     string `json:"prefix"`
	QuotaBytes int64  `json:"quota_bytes"`
	// UsedBytes includes HistoryBytes. It omits some older keys while IsMeasuring is set.
	UsedBytes    int64 `json:"used_bytes"`
	HistoryBytes int64 `json:"history_bytes"`
	IsMeasuring  bool  `json:"measuring,omitempty"`
}

// ListPrefixUsage returns the use of each prefix quota, in ascending order of prefix.
func (m *Machine) ListPrefixUsage() (usage []PrefixUsage, err error) {
	quotas := m.Settings().PrefixQuotas
	if quotas.IsZero() {
		return nil, nil
	}
	view, err := m.store.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	accounts, err := readPrefixAccounts(view, quotas.ToMap())
	for _, account := range accounts {
		historyBytes := account.getHistoryBytes(view.Stats().CompactedRevision)
		usage = append(usage, PrefixUsage{string(account.prefix), account.quotaBytes, account.liveBytes + historyBytes, historyBytes, len(account.cursor) > 0})
	}
	return usage, err
}

// HasPendingSteps reports whether an entry with a DeletionStep has work to do.
func (m *Machine) HasPendingSteps() bool {
	return m.store.HasPendingDeletions() || m.committed.Load().isMeasuringPrefixes
}

package state

import (
	"cmp"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// These are apply rules: changing one needs a new feature version.
const (
	sourceGroupDepth = 2
	sourceKindCount  = 4
	churnRowLength   = 256
	churnCellCount   = 2 * sourceKindCount * churnRowLength
	// putOverheadBytes is what a version adds to history beside its key and value.
	putOverheadBytes = 64
)

// churnSketch estimates who has written the history, so that one source cannot fill the quota
// (journal/quotas.md). It is a count-min sketch of the bytes put, and is empty while less than half of the quota is used.
type churnSketch struct {
	cells      [churnCellCount]int64
	totalBytes int64
	isDirty    bool
}

// churnSource is a set of puts, which may hold factor times the free part of the quota as history.
type churnSource struct {
	cellIndexes [2]uint64
	factor      int64
}

// findSources returns the sources of a put. A narrower one reaches its limit first, so that the rest of a wider one can go on.
// Those without a size stop a client whose smaller puts would each take most of what the larger ones left.
func (a *applier) findSources(key []byte, size int64) (sources [sourceKindCount + 1]churnSource, count int) {
	user := a.identity.User
	userHash, groupHash := xxhash.Sum64String(user), xxhash.Sum64(keyrange.GetGroup(key, sourceGroupDepth))
	sizeHash := mixHash(userHash + uint64(bits.Len64(uint64(size))/2))
	addSource := func(hash uint64, factor int64) {
		// Each index has a row of its own, so a flood of narrow sources does not inflate the wide ones. Hosts and connections share the last.
		rowStart := 2 * uint64(min(count, sourceKindCount-1)) * churnRowLength
		sources[count] = churnSource{[2]uint64{rowStart + hash%churnRowLength, rowStart + churnRowLength + hash>>32%churnRowLength}, factor}
		count++
	}
	addSource(mixHash(sizeHash+groupHash), 4)
	addSource(sizeHash, 16)
	addSource(mixHash(userHash+groupHash), 16)
	// Without authentication this source would hold every client, so the address replaces the user.
	if user != "" {
		addSource(mixHash(userHash), 64)
	} else if a.rules.attributesChurnToHosts && a.clientAddress.IsValid() {
		host := a.clientAddress.Addr().As16()
		hostHash := xxhash.Sum64(host[:])
		addSource(hostHash, 64)
		// A proxy spreads the puts of one caller over its connections.
		addSource(mixHash(hostHash+cmp.Or(a.proxiedCaller<<16, uint64(a.clientAddress.Port()))), 32)
	}
	return sources, count
}

func mixHash(value uint64) uint64 {
	high, low := bits.Mul64(value, 0x9e3779b97f4a7c15)
	return high ^ low
}

// estimateHistory returns the part of historyBytes that source has written.
func (c *churnSketch) estimateHistory(source churnSource, historyBytes int64) int64 {
	putBytes := min(c.cells[source.cellIndexes[0]], c.cells[source.cellIndexes[1]])
	if historyBytes >= c.totalBytes {
		return putBytes
	}
	high, low := bits.Mul64(uint64(putBytes), uint64(historyBytes))
	estimate, _ := bits.Div64(high, low, uint64(c.totalBytes))
	return int64(estimate)
}

// getFreeQuota reports whether churn is limited at the present use of the quota.
func (a *applier) getFreeQuota() (freeBytes int64, isLimited bool) {
	freeBytes = a.settings.QuotaBytes - a.getUsedBytes(a.batch.Stats())
	return freeBytes, a.rules.limitsChurn && freeBytes < a.settings.QuotaBytes/2
}

// checkChurn refuses a put whose source holds too much history for the space that it would leave.
func (a *applier) checkChurn(key []byte, valueSize int64) error {
	freeBytes, isLimited := a.getFreeQuota()
	if !isLimited {
		return nil
	}
	size, historyBytes := int64(len(key))+valueSize+putOverheadBytes, a.batch.Stats().HistoryBytes
	a.plannedPutBytes += size
	freeBytes = max(freeBytes-a.plannedPutBytes, 0)
	sources, count := a.findSources(key, size)
	for _, source := range sources[:count] {
		if a.churn.estimateHistory(source, historyBytes)/source.factor > freeBytes {
			a.requestCompaction(causeChurn)
			return rpctypes.ErrGRPCNoSpace
		}
	}
	return nil
}

// recordChurn follows a put.
func (a *applier) recordChurn(key []byte, valueSize int64) {
	c := &a.churn
	if _, isLimited := a.getFreeQuota(); !isLimited {
		if c.totalBytes != 0 {
			*c = churnSketch{isDirty: true}
		}
		return
	}
	size := int64(len(key)) + valueSize + putOverheadBytes
	sources, count := a.findSources(key, size)
	for _, source := range sources[:count] {
		for _, index := range source.cellIndexes {
			c.cells[index] += size
		}
	}
	// Halving forgets the puts whose history is gone.
	if c.totalBytes, c.isDirty = c.totalBytes+size, true; c.totalBytes > a.settings.QuotaBytes {
		for index := range c.cells {
			c.cells[index] /= 2
		}
		c.totalBytes /= 2
	}
}

func (a *applier) storeChurn() {
	if a.churn.isDirty {
		writeRecord(a.batch, []byte{prefixChurn}, a.churn.encode)
		a.churn.isDirty = false
	}
}

func (c *churnSketch) encode(w *codec.Writer) {
	w.WriteUint(quotaRecordVersion)
	w.WriteInt(c.totalBytes)
	for _, cell := range c.cells {
		w.WriteInt(cell)
	}
}

func (c *churnSketch) decode(r *codec.Reader) {
	readQuotaRecordVersion(r)
	c.totalBytes = r.ReadInt()
	for index := range c.cells {
		c.cells[index] = r.ReadInt()
	}
}

// compactionCause is a kind of refusal that a compaction would end. The values are stored.
type compactionCause uint64

const (
	causeChurn compactionCause = 1 << iota
	causePrefixQuota
	// causeRecordLimit needs FeatureStrictApply.
	causeRecordLimit
)

// compactionRequest makes automatic compaction ignore Settings.HistoryBytes, until the next compaction or change of the settings.
type compactionRequest struct {
	causes            compactionCause
	compactedRevision int64
}

func (c *compactionRequest) getCauses(compactedRevision int64) compactionCause {
	if compactedRevision != c.compactedRevision {
		return 0
	}
	return c.causes
}

func (a *applier) requestCompaction(cause compactionCause) {
	compactedRevision := a.batch.Stats().CompactedRevision
	a.setCompactionRequest(compactionRequest{a.compactionRequest.getCauses(compactedRevision) | cause, compactedRevision})
}

func (a *applier) setCompactionRequest(request compactionRequest) {
	if request != a.compactionRequest {
		a.compactionRequest = request
		a.writeHashedRecord([]byte{prefixCompactionRequest}, request.encode)
	}
}

func (c *compactionRequest) encode(w *codec.Writer) {
	w.WriteUint(quotaRecordVersion)
	w.WriteUint(uint64(c.causes))
	w.WriteInt(c.compactedRevision)
}

func (c *compactionRequest) decode(r *codec.Reader) {
	readQuotaRecordVersion(r)
	c.causes, c.compactedRevision = compactionCause(r.ReadUint()), r.ReadInt()
}

// IsRefusingChurn reports whether puts were refused for their source's history since the last compaction or change of the settings.
func (m *Machine) IsRefusingChurn() bool {
	return m.committed.Load().compactionRequest.getCauses(m.store.CompactedRevision())&causeChurn != 0
}

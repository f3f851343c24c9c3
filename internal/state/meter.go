package state

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
)

// These are apply rules: changing one needs a new feature version.
const (
	// Costs are in keys examined. One step of a scan costs 1, and takes about 0.4 µs.
	outlineCost = 2
	lookupCost  = 4
	writeCost   = 8
	seekCost    = 48
	// scanKeyCost is that of a live key in a comparison or a response. It may follow compacted
	// keys, which no member can count, and then takes a short seek.
	scanKeyCost = 16
	// countCost covers the two partial buckets that a count scans.
	countCost = 256
	// tinyDeletionCost covers a tinyDeletion, and rangeDeletionCost the scans of a range tombstone.
	tinyDeletionCost  = 128
	rangeDeletionCost = 512
	// leaseTombstoneCost is lower, because the tombstone of a lease scans no buckets.
	leaseTombstoneCost = 128

	// repaymentMillis is the log time in which the debt falls by one entry limit.
	repaymentMillis = 50
	// On a busy log, log time stands still for up to a second and then jumps. So each entry
	// uses only 1/smoothingEntries of the time that is unused, of which maxUnusedMillis are kept.
	smoothingEntries = 64
	maxUnusedMillis  = 1500
	// minRepaymentMillis is what an entry repays even if no time is unused.
	minRepaymentMillis = 1
	// idleMillis between two entries repays any debt.
	idleMillis = 2000
	// exhaustionFactor times the entry limit is the work after which an entry runs only trivial commands.
	exhaustionFactor = 2
)

var (
	// A command that costs no more than smallWork adds no debt, and does not wait for that of others.
	smallWork = work{keys: 256, bytes: 64 << 10}
	// A command that costs no more than trivialWork, such as a put or a compare-and-swap, is never
	// deferred. Its cost is proportional to its size in the log, which admission control bounds.
	trivialWork = work{keys: 32, bytes: 4 << 10}
)

// ErrDeferred reports a command that had no effect because its entry had no
// budget left. The member that proposed it proposes it again.
var ErrDeferred = status.Error(codes.Unavailable, "tailrace: request was deferred to a later log entry")

// work is a cost in keys examined and bytes touched. It omits the bytes that a command carries itself.
type work struct{ keys, bytes int64 }

func (w work) plus(other work) work { return work{w.keys + other.keys, w.bytes + other.bytes} }

func (w work) times(factor int64) work { return work{w.keys * factor, w.bytes * factor} }

func (w work) exceeds(limit work) bool { return w.keys > limit.keys || w.bytes > limit.bytes }

// workMeter bounds the work of each command and entry (journal/bounded-apply.md).
// What it is charged must depend on the log alone. Without enforcesLimits it
// counts, but never refuses or defers.
type workMeter struct {
	enforcesLimits           bool
	commandLimit, entryLimit work
	maxKeyBytes              int64
	// command and entry are the work of the current command and entry so far.
	command, entry work
	// allowance is the cost above which the current command is deferred.
	allowance work
	// copyBytes is the part of command that is spent only if the command takes effect.
	copyBytes int64
	// exempted is the part of command that others caused. It counts toward the debt alone.
	exempted work
	// putKeys is the part of command that its first MaxTxnOperations puts cost. It neither adds debt nor waits for any, because
	// it is proportional to their size in the log, which admission control bounds without a second proposal.
	putKeys int64
	// waivedKeys is the part of command that waiveOnce has allowed beyond smallWork.
	waivedKeys int64
	// debt is the work of costly commands that log time has yet to repay. It keeps
	// consecutive entries, each within its limit, from building a backlog.
	debt work
	// unusedMillis is the log time that has passed and has yet to repay debt.
	unusedMillis int64
}

func (m *workMeter) configure(settings *command.Settings) {
	limits := settings.WorkLimits.WithDefaults()
	m.enforcesLimits = newRules(settings).metersWork
	m.commandLimit, m.entryLimit = work{limits.CommandKeys, limits.CommandBytes}, work{limits.EntryKeys, limits.EntryBytes}
	m.maxKeyBytes = limits.KeyBytes
}

// startEntry repays debt for the log time since the previous entry.
func (m *workMeter) startEntry(elapsedMillis int64) {
	if m.entry = (work{}); !m.enforcesLimits {
		return
	}
	if elapsedMillis >= idleMillis {
		m.debt = work{}
	}
	m.unusedMillis = min(m.unusedMillis+elapsedMillis, maxUnusedMillis)
	usedMillis := m.unusedMillis / smoothingEntries
	m.unusedMillis -= usedMillis
	repaid := m.entryLimit.times(max(usedMillis, minRepaymentMillis))
	m.debt = work{max(m.debt.keys-repaid.keys/repaymentMillis, 0), max(m.debt.bytes-repaid.bytes/repaymentMillis, 0)}
}

func (m *workMeter) startCommand() {
	m.command, m.exempted, m.copyBytes, m.putKeys, m.waivedKeys = work{}, work{}, 0, 0, 0
	switch {
	case m.isEntryExhausted():
		m.allowance = trivialWork
	case m.debt.exceeds(m.entryLimit):
		m.allowance = smallWork
	default:
		m.allowance = m.commandLimit
	}
}

func (m *workMeter) finishCommand(hasFailed bool) {
	if hasFailed {
		m.add(work{bytes: -m.copyBytes})
	}
	if total := m.command.plus(m.exempted).plus(work{keys: -m.putKeys - m.waivedKeys}); m.enforcesLimits && total.exceeds(smallWork) {
		m.debt = m.debt.plus(total)
	}
}

// raiseAllowance lets the current command do so much work whatever the debt, unless its entry is exhausted.
func (m *workMeter) raiseAllowance(allowance work) {
	if !m.isEntryExhausted() && !m.allowance.exceeds(allowance) {
		m.allowance = allowance
	}
}

// prioritizeCommand lets the current command run at a debt that ordinary costly ones cannot reach. It adds debt like them.
func (m *workMeter) prioritizeCommand() {
	if !m.debt.exceeds(m.entryLimit.times(2).plus(m.commandLimit)) {
		m.raiseAllowance(m.commandLimit)
	}
}

// waiveOnce lets a command that others' debt would defer examine keyCount more keys, which add no debt.
func (m *workMeter) waiveOnce(keyCount int64) {
	if m.waivedKeys == 0 && m.isThrottled() && !m.isEntryExhausted() {
		m.waivedKeys = keyCount
		m.allowance.keys += keyCount
	}
}

// exempt keeps the command's work so far from counting toward its limit.
func (m *workMeter) exempt() { m.command, m.exempted = work{}, m.exempted.plus(m.command) }

// reserveExempt is reserve for work that others caused, which may delay the command but never refuses it.
func (m *workMeter) reserveExempt(needed work) error {
	if !m.hasRoom(m.exempted.plus(needed)) {
		return ErrDeferred
	}
	m.exempted, m.entry = m.exempted.plus(needed), m.entry.plus(needed)
	return nil
}

// add records work that is done whatever the limits.
func (m *workMeter) add(done work) {
	m.command, m.entry = m.command.plus(done), m.entry.plus(done)
}

// addToEntry records work for which the command is not to blame.
func (m *workMeter) addToEntry(done work) { m.entry = m.entry.plus(done) }

// addStoredResponse bounds the rate at which small requests can write large responses to disk.
func (m *workMeter) addStoredResponse(size int64) {
	if m.enforcesLimits && size > trivialWork.bytes {
		m.debt.bytes += size
	}
}

// reserveBackground adds work that nobody waits for to the debt, unless half of the entry limit is owed.
// Log time thus paces it, however many entries there are in a second.
func (m *workMeter) reserveBackground(needed work) bool {
	if m.debt.times(2).exceeds(m.entryLimit) {
		return false
	}
	m.debt = m.debt.plus(needed)
	return true
}

// isThrottled reports whether the current command may use less than its limit.
func (m *workMeter) isThrottled() bool { return m.enforcesLimits && m.allowance != m.commandLimit }

// hasRoom reports whether the current command may do more work in this entry.
func (m *workMeter) hasRoom(more work) bool {
	return !m.enforcesLimits || !m.command.plus(more).exceeds(m.allowance)
}

// reserve records work that the current command needs, or returns a refusal or
// ErrDeferred. The command must not have had any effect yet.
func (m *workMeter) reserve(needed work) error {
	if m.hasRoom(needed) {
		m.add(needed)
		return nil
	}
	switch total := m.command.plus(needed); {
	case total.keys > m.commandLimit.keys:
		return newLimitError("examines more than %d keys", m.commandLimit.keys, "max-command-keys")
	case total.bytes > m.commandLimit.bytes:
		return newLimitError("touches more than %d bytes of stored data", m.commandLimit.bytes, "max-command-size")
	}
	return ErrDeferred
}

// reserveCopy is reserve for a write that copies stored bytes.
func (m *workMeter) reserveCopy(needed work) error {
	err := m.reserve(needed)
	if err == nil {
		m.copyBytes += needed.bytes
	}
	return err
}

// reservePut is reserveCopy for a put.
func (m *workMeter) reservePut(needed work) error {
	isFree := m.putKeys < command.MaxTxnOperations*writeCost
	if isFree && m.isThrottled() && !m.isEntryExhausted() {
		m.allowance.keys += writeCost
	}
	err := m.reserveCopy(needed)
	if isFree && err == nil {
		m.putKeys += writeCost
	}
	return err
}

// newLimitError uses the code of etcd's limits on a request, which clients do not retry.
func newLimitError(format string, limit int64, setting string) error {
	return status.Errorf(codes.InvalidArgument,
		"tailrace: request "+format+", which is the limit; split it, or raise the limit with tailrace settings --%s", limit, setting)
}

// isEntryExhausted reports whether work that can wait should be left to a later entry.
func (m *workMeter) isEntryExhausted() bool {
	return m.enforcesLimits && m.entry.exceeds(m.entryLimit.times(exhaustionFactor))
}

func (m *workMeter) encodeDebt(w *codec.Writer) {
	w.WriteInt(m.debt.keys)
	w.WriteInt(m.debt.bytes)
	w.WriteInt(m.unusedMillis)
}

func (m *workMeter) decodeDebt(r *codec.Reader) {
	m.debt, m.unusedMillis = work{keys: r.ReadInt(), bytes: r.ReadInt()}, r.ReadInt()
}

// GetConditionalPutLimit returns how many keys a flat transaction can both compare and put.
func GetConditionalPutLimit(limits command.WorkLimits) int64 {
	return min(limits.TxnOperations, limits.CommandKeys/(lookupCost+writeCost))
}

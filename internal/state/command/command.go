// Package command defines the commands in the log, their encoding, and the
// checks that a request passes before it becomes one.
package command

import (
	"fmt"
	"net/netip"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// Command is one change to the state. Exactly one of its pointers is set, and
// nothing that it points to is modified once it is proposed.
type Command struct {
	// RequestID, if not empty, makes the command take effect at most once.
	RequestID string
	// Identity is the sender. Its permissions are checked at apply time.
	Identity auth.Identity
	// ClientAddress is the remote end of the sender's connection. It needs
	// FeatureBoundedApply, and is recorded for `tailrace history` and the limit on churn.
	ClientAddress netip.AddrPort
	// DelayMillis is how long the proposer has held the request. The command expires
	// that much earlier than its batch. It needs FeatureStrictApply.
	DelayMillis int64
	// Annotations needs FeatureStrictApply, unless it is zero.
	Annotations Annotations
	// Clocks may accompany any command from FeatureAgeClock on. It is not part of the payload.
	Clocks *ClockReading

	Put         *pb.PutRequest
	DeleteRange *pb.DeleteRangeRequest
	Txn         *pb.TxnRequest
	Compact     *pb.CompactionRequest
	// LeaseGrant with ID 0 lets apply choose the ID, so that a retry has the same payload.
	LeaseGrant  *pb.LeaseGrantRequest
	LeaseRevoke *pb.LeaseRevokeRequest
	LeaseRenew  *pb.LeaseKeepAliveRequest
	Alarm       *pb.AlarmRequest
	Auth        *auth.Operation

	// Only members propose the commands below. They need no permission, ignore
	// alarms and RequestID, and have no response.
	LeaseExpire *LeaseExpire
	LeaseTick   *LeaseTick
	Settings    *Settings
	Checkpoint  *catalog.Operation
	// DeletionStep needs FeatureDeferredDeletion.
	DeletionStep *DeletionStep
	// TimeCorrection needs FeatureBoundedApply, and has no effect from FeatureAgeClock on.
	TimeCorrection *TimeCorrection
	// Withdrawal needs FeatureBoundedApply.
	Withdrawal *Withdrawal

	// ExpectedSettings, unless zero, makes Settings apply only if it replaces these.
	ExpectedSettings Settings
	// CompareProof may accompany Txn from FeatureBoundedApply on. It is not part of the payload.
	CompareProof *CompareProof
}

// LeaseExpire revokes those of the leases that were not renewed after Position.
type LeaseExpire struct {
	// Position and LogTime are what the proposer had applied when it decided.
	Position uint64
	LogTime  int64
	IDs      []int64
}

// LeaseTick advances the replicated lease clock, unless another tick came first.
type LeaseTick struct {
	// Sequence is the number of earlier ticks.
	Sequence uint64
	// ElapsedMillis is the time that the proposer counted since it applied the previous tick.
	ElapsedMillis uint32
}

// DeletionStep makes its entry do more of the work of deferred deletions and new prefix quotas. Every
// entry does some, so members propose it only while the log is idle.
type DeletionStep struct{}

// TimeCorrection records that a wrong date of the store has moved log time ahead.
type TimeCorrection struct {
	// Offset is log time minus the date, in milliseconds. It can only grow.
	Offset int64
	// AheadSince is a date after the jump, in Unix milliseconds.
	AheadSince int64
}

const (
	// FeatureDeferredDeletion is the feature version from which a large DeleteRange
	// takes effect at once, and its per-key work is spread over later entries.
	FeatureDeferredDeletion = 2
	// FeatureBoundedApply is the feature version of release 0.2. From it, the work of an
	// entry is bounded, and members may write the formats that 0.1.2 cannot read.
	FeatureBoundedApply = 3
	// FeatureStrictApply is the feature version of release 0.3. It has the corrections of apply
	// that members of 0.2 would not agree with, and the formats that they cannot read.
	FeatureStrictApply = 4
	// FeatureClusterName is the feature version from which Settings has a ClusterName.
	FeatureClusterName = 5
	// FeatureOriginConfirmation is the feature version from which members pass on entries without a check of
	// cluster.json, and each holds back the acknowledgements of its own writes until a check covers them.
	FeatureOriginConfirmation = 5
	// FeatureOperator is the feature version from which Settings has an OperatorRole, and the state records who queued for a lock.
	FeatureOperator = 5
	// MinServingFeatureVersion is the lowest one at which a member serves clients. It applies older logs, and then raises the cluster.
	MinServingFeatureVersion = 5
	// FeatureVersion is the newest version of the apply rules that this build has.
	FeatureVersion = 5
)

// Settings holds every parameter that affects apply. As a command it replaces them all.
type Settings struct {
	FeatureVersion uint64 `json:"feature_version"`
	// AutoCompaction compacts history that is older than HistoryRetention
	// while there is more than HistoryBytes of it.
	AutoCompaction   bool          `json:"auto_compaction"`
	HistoryRetention time.Duration `json:"history_retention_nanoseconds"`
	HistoryBytes     int64         `json:"history_bytes"`
	// QuotaBytes limits live data, history, leases, remembered request IDs and their responses together.
	QuotaBytes int64 `json:"quota_bytes"`
	// DeferredDeletionKeys is the number of keys from which a deletion is deferred.
	// Zero selects 8,192. It has no flag: tests lower it to reach that path.
	DeferredDeletionKeys uint32 `json:"deferred_deletion_keys,omitzero"`
	// WorkLimits needs FeatureBoundedApply, unless it is zero.
	WorkLimits WorkLimits `json:"work_limits,omitzero"`
	// RecoveryWindow is how long the bucket keeps every state restorable. It needs FeatureBoundedApply, unless it is zero.
	RecoveryWindow time.Duration `json:"recovery_window_nanoseconds,omitzero"`
	// UserRates holds calls per second by user, and PrefixQuotas bytes by key prefix. Both need FeatureBoundedApply, unless they are empty.
	UserRates    LimitTable `json:"user_rates,omitzero"`
	PrefixQuotas LimitTable `json:"prefix_quotas,omitzero"`
	// ClusterName lets clients recognize the cluster. As a setting it is in every backup, so a restore inherits it.
	// It needs FeatureClusterName, unless it is empty.
	ClusterName string `json:"cluster_name,omitzero"`
	// OperatorRole names the role whose users pass auth.State.CheckOperator. It needs FeatureOperator, unless it is empty.
	OperatorRole string `json:"operator_role,omitzero"`
}

// DefaultRecoveryWindow is that of a new cluster for production.
const DefaultRecoveryWindow = 24 * time.Hour

// DefaultSettings returns the settings of a new cluster, except for the recovery
// window, whose default depends on the command that creates the cluster.
func DefaultSettings() Settings {
	settings := FallbackSettings()
	settings.FeatureVersion = FeatureVersion
	return settings
}

// CheckServingVersion returns an error unless a cluster can be created at, or raised to, featureVersion.
// The text continues the name of the option.
func CheckServingVersion(featureVersion uint64) error {
	reason := "a higher one needs a newer release"
	if featureVersion < MinServingFeatureVersion {
		reason = "members do not serve at a lower one, and raise such a cluster when they start"
	} else if featureVersion <= FeatureVersion {
		return nil
	}
	return fmt.Errorf("must be %d in this release, not %d: %s", FeatureVersion, featureVersion, reason)
}

// FallbackSettings returns the settings of a cluster whose identity names none.
// They are part of the apply rules, so they must never change.
func FallbackSettings() Settings {
	return Settings{
		FeatureVersion:   1,
		AutoCompaction:   true,
		HistoryRetention: 5 * time.Minute,
		HistoryBytes:     2 << 30,
		QuotaBytes:       100 << 30,
	}
}

// Kind names the field of a Command that is set. The values are stored in the log.
type Kind uint8

// The kinds up to KindAuth come from clients.
const (
	KindInvalid Kind = iota
	KindPut
	KindDeleteRange
	KindTxn
	KindCompact
	KindLeaseGrant
	KindLeaseRevoke
	KindLeaseRenew
	KindAlarm
	KindAuth
	KindLeaseExpire
	KindLeaseTick
	KindSettings
	KindCheckpoint
	KindDeletionStep
	KindTimeCorrection
	KindWithdrawal
)

var kindNames = [...]string{
	"Invalid", "Put", "DeleteRange", "Txn", "Compact", "LeaseGrant", "LeaseRevoke", "LeaseRenew",
	"Alarm", "Auth", "LeaseExpire", "LeaseTick", "Settings", "Checkpoint", "DeletionStep", "TimeCorrection", "Withdrawal",
}

func (k Kind) String() string {
	if int(k) < len(kindNames) {
		return kindNames[k]
	}
	return fmt.Sprintf("Kind(%d)", uint8(k))
}

// IsFromClient reports whether clients send commands of this kind. Only members propose the others.
func (k Kind) IsFromClient() bool { return k <= KindAuth }

// Kind returns the kind of the command.
func (c *Command) Kind() Kind {
	switch {
	case c.Put != nil:
		return KindPut
	case c.Txn != nil:
		return KindTxn
	case c.DeleteRange != nil:
		return KindDeleteRange
	case c.LeaseRenew != nil:
		return KindLeaseRenew
	case c.Compact != nil:
		return KindCompact
	case c.LeaseGrant != nil:
		return KindLeaseGrant
	case c.LeaseRevoke != nil:
		return KindLeaseRevoke
	case c.Alarm != nil:
		return KindAlarm
	case c.Auth != nil:
		return KindAuth
	case c.LeaseExpire != nil:
		return KindLeaseExpire
	case c.LeaseTick != nil:
		return KindLeaseTick
	case c.Settings != nil:
		return KindSettings
	case c.Checkpoint != nil:
		return KindCheckpoint
	case c.DeletionStep != nil:
		return KindDeletionStep
	case c.TimeCorrection != nil:
		return KindTimeCorrection
	case c.Withdrawal != nil:
		return KindWithdrawal
	}
	return KindInvalid
}

package command

import (
	"fmt"
	"math"
	"net/netip"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// A command is its format version, request ID, identity, kind and fields, as
// varints and length-prefixed bytes. Protobuf is not used because it would carry
// unknown fields into the log, where a later build might give them a meaning.
const formatVersion = 1

// Each optional part at the end of a command adds its flag to formatVersion.
const (
	proofFlag   = 1
	addressFlag = 2
	// The next three need FeatureStrictApply.
	conditionsFlag  = 4
	delayFlag       = 8
	annotationsFlag = 16
	// clocksFlag needs FeatureAgeClock.
	clocksFlag = 32
)

// Encode returns the log encoding of c.
func Encode(c Command) []byte {
	w := make(codec.Writer, 0, estimateSize(&c))
	version := uint64(formatVersion)
	if c.CompareProof != nil {
		version += proofFlag
	}
	if c.ClientAddress.IsValid() {
		version += addressFlag
	}
	conditions := c.Identity.Conditions
	if conditions != (auth.Conditions{}) {
		version += conditionsFlag
	}
	if c.DelayMillis != 0 {
		version += delayFlag
	}
	if c.Annotations != (Annotations{}) {
		version += annotationsFlag
	}
	if c.Clocks != nil {
		version += clocksFlag
	}
	w.WriteUint(version)
	w.WriteString(c.RequestID)
	w.WriteString(c.Identity.User)
	w.WriteUint(c.Identity.CredentialRevision)
	c.EncodePayload(&w)
	if c.CompareProof != nil {
		c.CompareProof.encode(&w)
	}
	if c.ClientAddress.IsValid() {
		writeAddress(&w, c.ClientAddress)
	}
	if conditions != (auth.Conditions{}) {
		conditions.Encode(&w)
	}
	if c.DelayMillis != 0 {
		w.WriteInt(c.DelayMillis)
	}
	if c.Annotations != (Annotations{}) {
		c.Annotations.encode(&w)
	}
	if c.Clocks != nil {
		c.Clocks.encode(&w)
	}
	return w
}

// writeAddress omits the zone of an IPv6 address.
func writeAddress(w *codec.Writer, address netip.AddrPort) {
	octets := address.Addr().As16()
	if address.Addr().Is4() {
		w.WriteBytes(octets[12:])
	} else {
		w.WriteBytes(octets[:])
	}
	w.WriteUint(uint64(address.Port()))
}

func readAddress(r *codec.Reader) netip.AddrPort {
	host, isValid := netip.AddrFromSlice(r.ReadBytes())
	port := r.ReadUint()
	if !isValid || port > math.MaxUint16 {
		r.Fail(fmt.Errorf("client address %v with port %d is invalid", host, port))
	}
	return netip.AddrPortFrom(host, uint16(port))
}

// estimateSize returns a capacity that fits the common commands.
func estimateSize(c *Command) int {
	const overhead, maxAddressSize = 32, 20
	size := overhead + maxAddressSize + len(c.RequestID) + len(c.Identity.User) + len(c.Put.GetKey()) + len(c.Put.GetValue()) +
		len(c.DeleteRange.GetKey()) + len(c.DeleteRange.GetRangeEnd())
	for _, compare := range c.Txn.GetCompare() {
		size += overhead + len(compare.GetKey()) + len(compare.GetValue())
	}
	for _, branch := range GetBranches(c.Txn) {
		for _, operation := range branch {
			size += overhead + len(operation.GetRequestPut().GetKey()) + len(operation.GetRequestPut().GetValue()) +
				len(operation.GetRequestRange().GetKey()) + len(operation.GetRequestDeleteRange().GetKey())
		}
	}
	return size
}

// EncodePayload appends the kind and fields of c, without request ID and identity.
func (c *Command) EncodePayload(w *codec.Writer) {
	kind := c.Kind()
	w.WriteUint(uint64(kind))
	switch kind {
	case KindPut:
		writePut(w, c.Put)
	case KindDeleteRange:
		writeDeleteRange(w, c.DeleteRange)
	case KindTxn:
		writeTxn(w, c.Txn)
	case KindCompact:
		w.WriteInt(c.Compact.Revision)
	case KindLeaseGrant:
		w.WriteInt(c.LeaseGrant.ID)
		w.WriteInt(c.LeaseGrant.TTL)
	case KindLeaseRevoke:
		w.WriteInt(c.LeaseRevoke.ID)
	case KindLeaseRenew:
		w.WriteInt(c.LeaseRenew.ID)
	case KindAlarm:
		w.WriteInt(int64(c.Alarm.Action))
		w.WriteUint(c.Alarm.MemberID)
		w.WriteInt(int64(c.Alarm.Alarm))
	case KindAuth:
		c.Auth.Encode(w)
	case KindLeaseExpire:
		w.WriteUint(c.LeaseExpire.Position)
		w.WriteInt(c.LeaseExpire.LogTime)
		w.WriteCount(len(c.LeaseExpire.IDs))
		for _, id := range c.LeaseExpire.IDs {
			w.WriteInt(id)
		}
	case KindLeaseTick:
		w.WriteUint(c.LeaseTick.Sequence)
		w.WriteUint(uint64(c.LeaseTick.ElapsedMillis))
	case KindSettings:
		c.Settings.Encode(w)
		c.ExpectedSettings.Encode(w)
	case KindCheckpoint:
		w.WriteBytes(c.Checkpoint.Encode())
	case KindDeletionStep:
	case KindTimeCorrection:
		w.WriteInt(c.TimeCorrection.Offset)
		w.WriteInt(c.TimeCorrection.AheadSince)
	case KindWithdrawal:
		c.Withdrawal.encode(w)
	case KindInvalid:
		// An undecodable command in the log would stop every member.
		panic("command: no field of the Command is set")
	}
}

// Decode is the inverse of Encode. The keys and values of the command alias data.
func Decode(data []byte) (Command, error) {
	r := codec.NewReader(data)
	version := r.ReadUint()
	if version < formatVersion || version > formatVersion+proofFlag+addressFlag+conditionsFlag+delayFlag+annotationsFlag+clocksFlag {
		r.Fail(fmt.Errorf("unknown format version %d", version))
	}
	c := Command{RequestID: r.ReadString(), Identity: auth.Identity{User: r.ReadString(), CredentialRevision: r.ReadUint()}}
	kind := r.ReadUint()
	switch Kind(min(kind, uint64(len(kindNames)))) {
	case KindPut:
		c.Put = readPut(r)
	case KindDeleteRange:
		c.DeleteRange = readDeleteRange(r)
	case KindTxn:
		c.Txn = readTxn(r, MaxTxnOperations)
	case KindCompact:
		c.Compact = &pb.CompactionRequest{Revision: r.ReadInt()}
	case KindLeaseGrant:
		c.LeaseGrant = &pb.LeaseGrantRequest{ID: r.ReadInt(), TTL: r.ReadInt()}
	case KindLeaseRevoke:
		c.LeaseRevoke = &pb.LeaseRevokeRequest{ID: r.ReadInt()}
	case KindLeaseRenew:
		c.LeaseRenew = &pb.LeaseKeepAliveRequest{ID: r.ReadInt()}
	case KindAlarm:
		c.Alarm = &pb.AlarmRequest{Action: pb.AlarmRequest_AlarmAction(r.ReadInt()), MemberID: r.ReadUint(), Alarm: pb.AlarmType(r.ReadInt())}
	case KindAuth:
		c.Auth = auth.DecodeOperation(r)
	case KindLeaseExpire:
		c.LeaseExpire = &LeaseExpire{Position: r.ReadUint(), LogTime: r.ReadInt(), IDs: codec.ReadList(r, r.ReadInt)}
	case KindLeaseTick:
		c.LeaseTick = &LeaseTick{Sequence: r.ReadUint(), ElapsedMillis: uint32(r.ReadUint())}
	case KindSettings:
		c.Settings, c.ExpectedSettings = new(decodeProposedSettings(r)), DecodeSettings(r)
	case KindCheckpoint:
		operation, err := catalog.DecodeOperation(r.ReadBytes())
		if err != nil {
			r.Fail(err)
		}
		c.Checkpoint = &operation
	case KindDeletionStep:
		c.DeletionStep = &DeletionStep{}
	case KindTimeCorrection:
		c.TimeCorrection = &TimeCorrection{Offset: r.ReadInt(), AheadSince: r.ReadInt()}
	case KindWithdrawal:
		c.Withdrawal = decodeWithdrawal(r)
	default:
		r.Fail(fmt.Errorf("unknown kind %d", kind))
	}
	if (version-formatVersion)&proofFlag != 0 {
		c.CompareProof = decodeCompareProof(r)
	}
	if (version-formatVersion)&addressFlag != 0 {
		c.ClientAddress = readAddress(r)
	}
	if (version-formatVersion)&conditionsFlag != 0 {
		c.Identity.Conditions = auth.DecodeConditions(r)
	}
	if (version-formatVersion)&delayFlag != 0 {
		c.DelayMillis = r.ReadInt()
	}
	if (version-formatVersion)&annotationsFlag != 0 {
		c.Annotations = decodeAnnotations(r)
	}
	if (version-formatVersion)&clocksFlag != 0 {
		c.Clocks = decodeClockReading(r)
	}
	if err := r.Finish(); err != nil {
		return Command{}, fmt.Errorf("decode command: %w", err)
	}
	return c, nil
}

// Encode appends the settings to w.
func (s *Settings) Encode(w *codec.Writer) {
	w.WriteUint(s.FeatureVersion)
	w.WriteBool(s.AutoCompaction)
	w.WriteInt(int64(s.HistoryRetention))
	w.WriteInt(s.HistoryBytes)
	w.WriteInt(s.QuotaBytes)
	if s.FeatureVersion >= FeatureDeferredDeletion {
		w.WriteUint(uint64(s.DeferredDeletionKeys))
	}
	if s.FeatureVersion >= FeatureBoundedApply {
		s.WorkLimits.encode(w)
		w.WriteInt(int64(s.RecoveryWindow))
		w.WriteString(s.UserRates.encoded)
		w.WriteString(s.PrefixQuotas.encoded)
	}
	if s.FeatureVersion >= FeatureClusterName {
		w.WriteString(s.ClusterName)
	}
	if s.FeatureVersion >= FeatureOperator {
		w.WriteString(s.OperatorRole)
	}
	if s.FeatureVersion > FeatureOperator {
		// The fields of all later versions go into this one string, which a build without them can skip.
		w.WriteString("")
	}
}

// DecodeSettings reads what Settings.Encode wrote. It fails on a feature version
// that this build lacks, so that the member stops before it can diverge.
func DecodeSettings(r *codec.Reader) Settings {
	settings := decodeProposedSettings(r)
	if err := settings.CheckSupported(); err != nil {
		r.Fail(err)
	}
	return settings
}

// CheckSupported returns an error if this build lacks the feature version.
func (s *Settings) CheckSupported() error {
	if s.FeatureVersion > FeatureVersion {
		return fmt.Errorf("the cluster uses feature version %d, this build supports up to %d (upgrade tailrace)", s.FeatureVersion, FeatureVersion)
	}
	return nil
}

// decodeProposedSettings accepts any feature version, because a raise in the log may expire or be refused.
func decodeProposedSettings(r *codec.Reader) Settings {
	settings := Settings{FeatureVersion: r.ReadUint()}
	settings.AutoCompaction = r.ReadBool()
	settings.HistoryRetention = time.Duration(r.ReadInt())
	settings.HistoryBytes = r.ReadInt()
	settings.QuotaBytes = r.ReadInt()
	if settings.FeatureVersion >= FeatureDeferredDeletion {
		settings.DeferredDeletionKeys = uint32(r.ReadUint())
	}
	if settings.FeatureVersion >= FeatureBoundedApply {
		settings.WorkLimits = decodeWorkLimits(r)
		settings.RecoveryWindow = time.Duration(r.ReadInt())
		settings.UserRates, settings.PrefixQuotas = decodeLimitTable(r), decodeLimitTable(r)
	}
	if settings.FeatureVersion >= FeatureClusterName {
		settings.ClusterName = r.ReadString()
	}
	if settings.FeatureVersion >= FeatureOperator {
		settings.OperatorRole = r.ReadString()
	}
	if settings.FeatureVersion > FeatureOperator {
		r.ReadString()
	}
	return settings
}

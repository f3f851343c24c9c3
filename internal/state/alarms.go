package state

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// recordBytes is what a lease or a remembered request ID counts toward the quota.
	recordBytes   = 64
	maxAlarmCount = 1024
)

// alarm is one that a client activated. It lasts until a client deactivates it.
type alarm struct {
	memberID  uint64
	alarmType pb.AlarmType
}

// DiskAlarmMemberID marks the NOSPACE alarm that members activate and deactivate themselves. It is "disk" in ASCII.
const DiskAlarmMemberID = 0x6469736b

var diskAlarm = alarm{memberID: DiskAlarmMemberID, alarmType: pb.AlarmType_NOSPACE}

// quotaAlarm is reported, but never stored, while the quota is exhausted, so it lifts by itself.
var quotaAlarm = alarm{alarmType: pb.AlarmType_NOSPACE}

func (a alarm) toProto() *pb.AlarmMember {
	return &pb.AlarmMember{MemberID: a.memberID, Alarm: a.alarmType}
}

// getUsedBytes counts stored responses up to half of what other data leaves, so that they never exhaust the quota.
func (s *snapshot) getUsedBytes(stats mvcc.Stats) int64 {
	dataBytes := s.getDataBytes(stats)
	return dataBytes + min(s.responseBytes, max(s.settings.QuotaBytes-dataBytes, 0)/2)
}

func (s *snapshot) getDataBytes(stats mvcc.Stats) int64 {
	return stats.LiveBytes + stats.HistoryBytes + recordBytes*(s.leaseCount+s.requestIDCount)
}

func (s *snapshot) isQuotaExhausted(stats mvcc.Stats) bool {
	return s.getUsedBytes(stats) >= s.settings.QuotaBytes
}

func (s *snapshot) hasAlarm(alarmType pb.AlarmType) bool {
	return slices.ContainsFunc(s.alarms, func(active alarm) bool { return active.alarmType == alarmType })
}

// listAlarms returns the alarms of one type, or all of them for NONE.
func (s *snapshot) listAlarms(stats mvcc.Stats, alarmType pb.AlarmType) []*pb.AlarmMember {
	alarms := s.alarms
	if s.isQuotaExhausted(stats) && !slices.Contains(alarms, quotaAlarm) {
		alarms = append(slices.Clip(alarms), quotaAlarm)
	}
	var selected []*pb.AlarmMember
	for _, active := range alarms {
		if alarmType == pb.AlarmType_NONE || alarmType == active.alarmType {
			selected = append(selected, active.toProto())
		}
	}
	return selected
}

// checkAlarms refuses growth under NOSPACE, and clients' changes to keys under CORRUPT.
func (a *applier) checkAlarms(c *command.Command) error {
	if kind := c.Kind(); kind >= command.KindPut && kind <= command.KindLeaseRevoke && a.hasAlarm(pb.AlarmType_CORRUPT) {
		return rpctypes.ErrGRPCCorrupt
	}
	isFull := a.hasAlarm(pb.AlarmType_NOSPACE) || a.isQuotaExhausted(a.batch.Stats())
	if isFull && IsGrowth(c) {
		return rpctypes.ErrGRPCNoSpace
	}
	if c.LeaseGrant != nil && !a.hasLeaseSpace() {
		a.requestCompactionForRecords()
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}

// IsGrowth reports whether NOSPACE refuses c.
func IsGrowth(c *command.Command) bool {
	return c.Put != nil || c.LeaseGrant != nil || containsPut(c.Txn)
}

// HasDiskAlarm reports whether the members have logged that all their disks are short of space.
func (m *Machine) HasDiskAlarm() bool { return slices.Contains(m.committed.Load().alarms, diskAlarm) }

// IsWaitingForLogTime reports whether later entries, even empty ones, may free space that is short or may become so.
func (m *Machine) IsWaitingForLogTime() bool {
	s, stats := m.committed.Load(), m.store.Stats()
	return s.hasLargeUnmarkedHistory(stats) || (s.isShortOfSpace(stats) || slices.Contains(s.alarms, diskAlarm)) &&
		(s.settings.AutoCompaction && stats.HistoryBytes > 0 && stats.CompactedRevision < stats.Revision || s.chunkCount > 0 || s.responseBytes > 0 || s.hasRetryHolds)
}

func containsPut(request *pb.TxnRequest) bool {
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			if operation.GetRequestPut() != nil || containsPut(operation.GetRequestTxn()) {
				return true
			}
		}
	}
	return false
}

func (a *applier) executeAlarm(request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	response := &pb.AlarmResponse{Header: a.query.newHeader()}
	target := alarm{memberID: request.MemberID, alarmType: request.Alarm}
	index := slices.Index(a.alarms, target)
	switch request.Action {
	case pb.AlarmRequest_GET:
		response.Alarms = a.listAlarms(a.batch.Stats(), request.Alarm)
		return response, nil
	case pb.AlarmRequest_ACTIVATE:
		if request.Alarm == pb.AlarmType_NONE {
			return response, nil
		}
		if index < 0 {
			if len(a.alarms) == maxAlarmCount {
				return nil, status.Errorf(codes.ResourceExhausted, "tailrace: %d alarms are active, which is the limit", maxAlarmCount)
			}
			a.alarms = append(slices.Clip(a.alarms), target)
		}
	case pb.AlarmRequest_DEACTIVATE:
		if index < 0 {
			return response, nil
		}
		a.alarms = slices.Concat(a.alarms[:index], a.alarms[index+1:])
	default:
		return nil, status.Errorf(codes.InvalidArgument, "tailrace: unknown alarm action %d", request.Action)
	}
	a.writeHashedRecord([]byte{prefixAlarms}, a.encodeAlarms)
	response.Alarms = []*pb.AlarmMember{target.toProto()}
	return response, nil
}

func (a *applier) encodeAlarms(w *codec.Writer) {
	w.WriteCount(len(a.alarms))
	for _, active := range a.alarms {
		w.WriteUint(active.memberID)
		w.WriteInt(int64(active.alarmType))
	}
}

func (a *applier) decodeAlarms(r *codec.Reader) {
	a.alarms = codec.ReadList(r, func() alarm { return alarm{memberID: r.ReadUint(), alarmType: pb.AlarmType(r.ReadInt())} })
}

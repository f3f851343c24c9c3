package client

import (
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
)

// The Go types of these services are in etcd's server module, which a client does not link.
const (
	lockMethod     = "/v3lockpb.Lock/Lock"
	unlockMethod   = "/v3lockpb.Lock/Unlock"
	campaignMethod = "/v3electionpb.Election/Campaign"
	proclaimMethod = "/v3electionpb.Election/Proclaim"
	resignMethod   = "/v3electionpb.Election/Resign"
	leaderMethod   = "/v3electionpb.Election/Leader"
	observeMethod  = "/v3electionpb.Election/Observe"
)

// strategy is how a unary call gets past a member that fails.
type strategy int

const (
	passThrough strategy = iota
	// hedge gives each attempt a timeout, and sends a late one to a second member.
	hedge
	// failOver is for calls whose latency says nothing about the member. It repeats
	// a call only once its member has failed it, or has failed a probe.
	failOver
	// failOverCandidate is failOver for Lock and Campaign.
	failOverCandidate
)

type methodPolicy struct {
	strategy strategy
	// isWrite is set if the call needs a request ID.
	isWrite bool
}

func getMethodPolicy(method string) methodPolicy {
	switch method {
	case pb.KV_Range_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName, pb.Lease_LeaseLeases_FullMethodName, leaderMethod:
		return methodPolicy{strategy: hedge}
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
		pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, unlockMethod, proclaimMethod, resignMethod:
		return methodPolicy{strategy: hedge, isWrite: true}
	case lockMethod, campaignMethod:
		return methodPolicy{strategy: failOverCandidate, isWrite: true}
	case pb.Cluster_MemberList_FullMethodName, pb.Maintenance_Status_FullMethodName, pb.Maintenance_Hash_FullMethodName, pb.Maintenance_HashKV_FullMethodName,
		pb.Auth_Authenticate_FullMethodName, pb.Auth_AuthStatus_FullMethodName, pb.Auth_UserGet_FullMethodName, pb.Auth_UserList_FullMethodName,
		pb.Auth_RoleGet_FullMethodName, pb.Auth_RoleList_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		return methodPolicy{strategy: failOver}
	}
	if method == pb.Maintenance_Alarm_FullMethodName || strings.HasPrefix(method, "/"+pb.Auth_ServiceDesc.ServiceName+"/") {
		return methodPolicy{strategy: failOver, isWrite: true}
	}
	return methodPolicy{}
}

// classifyCall selects the latencies that a hedged call is compared with.
func classifyCall(request any, isWrite bool) callKind {
	if txn, isTxn := request.(*pb.TxnRequest); isWrite && (!isTxn || hasWrites(txn)) {
		if message, ok := request.(proto.Message); ok && proto.Size(message) >= largeWriteBytes {
			return largeWrite
		}
		return write
	}
	read, _ := request.(*pb.RangeRequest)
	switch isStale, isRange := allowsStaleRead(request), len(read.GetRangeEnd()) > 0; {
	case isStale && isRange:
		return staleRangeRead
	case isStale:
		return staleRead
	case isRange:
		return defaultRangeRead
	}
	return defaultRead
}

func hasWrites(txn *pb.TxnRequest) bool {
	isWrite := func(operation *pb.RequestOp) bool { return operation.GetRequestRange() == nil }
	return slices.ContainsFunc(txn.Success, isWrite) || slices.ContainsFunc(txn.Failure, isWrite)
}

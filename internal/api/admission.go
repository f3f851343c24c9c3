package api

import (
	"context"
	"errors"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/peer"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

var errTooManyRequests = transport.PrepareError(rpctypes.ErrGRPCRequestTooManyRequests)

// admittedKey marks the context of a call whose steps need no slot of their own.
type admittedKey struct{}

func markAdmitted(ctx context.Context) context.Context {
	return context.WithValue(ctx, admittedKey{}, true)
}

// getDefaultSlotCount follows the memory, so that the store's latency alone does not limit a large member's throughput.
func getDefaultSlotCount(limits budget.ClientLimits) int64 {
	const minSlotCount, bytesPerSlot = 20_000, 4 << 10
	return max(limits.RequestBytes/bytesPerSlot, minSlotCount)
}

func (s *Server) newAdmissionController() (*admission.Controller, error) {
	return admission.New(admission.Config{
		SlotCount:        s.config.MaxInflightRequests,
		MeasureLinkDelay: func() time.Duration { return s.grpc.MeasureLinkDelay() },
		GetIntakeLevel: func() (waitingBytes, batchBytes int64) {
			progress := s.backend.GetApplyProgress()
			return progress.IntakeBytes, progress.BatchBytes
		},
		CountConnections: func() int { return s.listener.budget.GetStatistics().ConnectionCount },
		GetApplyProgress: func() admission.ApplyProgress {
			progress := s.backend.GetApplyProgress()
			return admission.ApplyProgress{
				CommittedPosition: progress.CommittedPosition, AppliedPosition: progress.AppliedPosition,
				Cost: admission.GetCost(int(progress.OperationCount), int(progress.ByteCount)), MemberCount: progress.MemberCount,
			}
		},
	})
}

// waitForAdmission blocks until the call of ctx has passed the gates of demand.
func (s *Server) waitForAdmission(ctx context.Context, demand admission.Demand) error {
	if s.admission.TryAdmit(&demand) {
		return nil
	}
	s.recordThrottling(ctx, nil)
	return convertAdmissionError(s.admission.Wait(ctx, s.getCaller(ctx), demand))
}

// waitForHandshake paces the TLS handshakes of the present Server, if there is one.
func (l *Listener) waitForHandshake(ctx context.Context, conn net.Conn) error {
	server := l.getServer()
	demand := admission.Demand{admission.Handshakes: admission.HandshakeCost}
	if server == nil || server.admission.TryAdmit(&demand) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, httpHeaderTimeout)
	defer cancel()
	return server.admission.Wait(ctx, admission.Caller{Client: getHostClient(conn.RemoteAddr())}, demand)
}

func convertAdmissionError(err error) error {
	switch {
	case errors.Is(err, admission.ErrOverloaded):
		return errTooManyRequests
	case errors.Is(err, admission.ErrStopped):
		return rpctypes.ErrGRPCStopped
	}
	return err
}

// getCaller names the user of a call only if its credentials are valid, so that nobody can use another's share.
func (s *Server) getCaller(ctx context.Context) admission.Caller {
	caller := admission.Caller{Connection: getCallerConnection(ctx)}
	if identity, err := s.authorizeLocally(ctx, (*auth.State).CheckAuthenticated); err == nil && identity.User != "" {
		caller.Client.User = identity.User
	} else if conn, isJSON := ctx.Value(connectionKey{}).(net.Conn); isJSON {
		caller.Client = getHostClient(conn.RemoteAddr())
	} else if remote, found := peer.FromContext(ctx); found {
		caller.Client = getHostClient(remote.Addr)
	}
	return caller
}

func getHostClient(address net.Addr) admission.Client {
	if tcp, isTCP := address.(*net.TCPAddr); isTCP {
		return admission.Client{Host: tcp.AddrPort().Addr().Unmap()}
	}
	return admission.Client{}
}

// chargeRead charges the caller for what a read cost beyond one small key, which its admission paid for.
func (s *Server) chargeRead(ctx context.Context, result response) {
	if cost := getReadCost(result) - admission.GetCost(1, 0); cost > admission.GetCost(1, 0) {
		s.admission.Charge(cost, func() admission.Caller { return s.getCaller(ctx) })
	}
}

// countedKeysPerOperation is the number of keys that a range counts in the time in which it returns one.
const countedKeysPerOperation = 32

func getReadCost(result response) (cost int64) {
	switch result := result.(type) {
	case *pb.RangeResponse:
		cost = admission.GetCost(int(result.GetCount()/countedKeysPerOperation), 0)
		for _, pair := range result.GetKvs() {
			cost += admission.GetCost(1, len(pair.Key)+len(pair.Value))
		}
	case *pb.TxnResponse:
		for _, operation := range result.GetResponses() {
			cost += getReadCost(operation.GetResponseRange()) + getReadCost(operation.GetResponseTxn())
		}
	}
	return cost
}

// getWriteDemand estimates the work of logging and applying proposal.
func getWriteDemand(proposal *command.Command) admission.Demand {
	operationCount, byteCount := 1, 0
	if proposal.Put != nil {
		byteCount = len(proposal.Put.Key) + len(proposal.Put.Value)
	} else if proposal.Txn != nil {
		operationCount, byteCount = measureTxn(proposal.Txn)
	}
	cost := admission.GetCost(operationCount, byteCount)
	return admission.Demand{admission.Serving: cost, admission.Apply: cost, admission.LogSpace: int64(commandOverheadBytes*operationCount + byteCount)}
}

// commandOverheadBytes is about the size of a command in the log, without its keys and values.
const commandOverheadBytes = 32

// measureTxn counts the comparisons or the operations of the longer branch, whichever are
// more. It counts the values of both branches, because the log holds both.
func measureTxn(request *pb.TxnRequest) (operationCount, byteCount int) {
	operationCount = max(len(request.Compare), len(request.Success), len(request.Failure), 1)
	for _, branch := range command.GetBranches(request) {
		for _, operation := range branch {
			if put := operation.GetRequestPut(); put != nil {
				byteCount += len(put.Key) + len(put.Value)
			} else if nested := operation.GetRequestTxn(); nested != nil {
				nestedCount, nestedBytes := measureTxn(nested)
				operationCount, byteCount = operationCount+nestedCount, byteCount+nestedBytes
			}
		}
	}
	for _, compare := range request.Compare {
		byteCount += len(compare.Key) + len(compare.GetValue())
	}
	return operationCount, byteCount
}

package api

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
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
		SlotCount:         s.config.MaxInflightRequests,
		ScanCount:         int64(state.GetScanSlotCount()),
		Broadcast:         func(payload []byte) { s.broadcast(topicHeavyWrites, payload) },
		MeasureLinkDelay:  func() time.Duration { return s.grpc.MeasureLinkDelay() },
		ObserveInputDelay: s.listener.renewalPath.ObserveInputDelay,
		GetIntakeLevel: func() (waitingBytes, batchBytes int64) {
			progress := s.backend.GetApplyProgress()
			return progress.IntakeBytes, progress.BatchBytes
		},
		AreLinksCongested: func() bool { return s.backend.GetApplyProgress().AreLinksCongested },
		CountConnections:  func() int { return s.listener.budget.GetStatistics().ConnectionCount },
		GetApplyProgress: func() admission.ApplyProgress {
			progress := s.backend.GetApplyProgress()
			return admission.ApplyProgress{
				CommittedPosition: progress.CommittedPosition, AppliedPosition: progress.AppliedPosition,
				Cost: admission.GetCost(int(progress.OperationCount), int(progress.ByteCount)), ByteCount: progress.ByteCount, MemberCount: progress.MemberCount,
			}
		},
	})
}

// waitForAdmission blocks until the call of ctx has passed the gates of demand.
func (s *Server) waitForAdmission(ctx context.Context, demand admission.Demand) error {
	caller := s.getCaller(ctx)
	caller.IsWrite = demand[admission.Apply] > 0
	if s.admission.Classify(caller, &demand); s.admission.TryAdmit(&demand) {
		return nil
	}
	s.recordThrottling(ctx, nil)
	return convertAdmissionError(s.admission.Wait(ctx, caller, demand))
}

// waitForHandshake paces the TLS handshakes of the present Server, if there is one.
func (l *Listener) waitForHandshake(ctx context.Context, conn net.Conn, signatureTime time.Duration) error {
	server := l.getServer()
	demand := admission.Demand{admission.Handshakes: admission.GetHandshakeCost(signatureTime)}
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
	} else {
		caller.Client.Host = getCallerHost(ctx)
	}
	return caller
}

func getCallerHost(ctx context.Context) netip.Addr {
	if _, isGRPC := ctx.(*transport.Call); !isGRPC {
		if conn, isJSON := ctx.Value(connectionKey{}).(net.Conn); isJSON {
			return getHostClient(conn.RemoteAddr()).Host
		}
	}
	return transport.GetRemoteAddress(ctx).Addr()
}

func getHostClient(address net.Addr) admission.Client {
	if tcp, isTCP := address.(*net.TCPAddr); isTCP {
		return admission.Client{Host: tcp.AddrPort().Addr().Unmap()}
	}
	return admission.Client{}
}

// scanTurns gives the slices of one call's long reads their turns, fairly between clients.
type scanTurns struct {
	server *Server
	ctx    context.Context
}

// withScanTurns returns the context for a read that may be long.
func (s *Server) withScanTurns(ctx context.Context) context.Context {
	return state.WithScanTurns(ctx, scanTurns{s, ctx})
}

func (t scanTurns) StartScan(keyCount int) error {
	return convertAdmissionError(t.server.admission.StartScan(t.ctx, t.server.getCaller(t.ctx), getScanCost(keyCount)))
}

func (t scanTurns) FinishScan() { t.server.admission.FinishScan() }

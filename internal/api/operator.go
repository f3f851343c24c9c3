package api

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// The files operator*.go decide what each caller of the Operator service may see. The
// Archive and the state check no permission. journal/operator-calls.md has the alternatives.

// Archive answers from the bucket, and bounds the load that this puts on the member. It is safe for concurrent use.
// Its callbacks may be concurrent with notify, but not with themselves.
type Archive interface {
	// ReadStatus returns a result that the caller must not modify.
	ReadStatus(ctx context.Context) (*structpb.Struct, error)
	// ListChanges ignores the limit and the page token of the request.
	ListChanges(ctx context.Context, query ChangeQuery, notify func(*adminpb.Notice)) error
	FindRevision(ctx context.Context, date int64) (int64, error)
	// ReplayKeys starts each state with a nil keyValue.
	ReplayKeys(ctx context.Context, request *adminpb.ReplayRequest, visit func(revision int64, keyValue *mvccpb.KeyValue) error, notify func(*adminpb.Notice)) error
}

// ChangeQuery is an authorized ChangesRequest.
type ChangeQuery struct {
	Request *adminpb.ChangesRequest
	// FirstRevision, unless 0, starts a later page.
	FirstRevision   int64
	IncludesAuthors bool
	// ReportOmission receives ChangesResponse.OmittedRevision, before the first change.
	ReportOmission func(revision int64)
	Visit          func(*adminpb.Change) error
}

// maxPageBytes ends a page, or one message of a stream.
const maxPageBytes = 1 << 20

var errNoArchive = status.Error(codes.Unimplemented, "tailrace: this server cannot read the bucket")

type operatorService struct {
	*Server
	// Callers without the grant have their own slots, so they never keep an operator waiting.
	operatorSlots, userSlots *callSlots
}

func newOperatorService(s *Server) *operatorService {
	return &operatorService{Server: s, operatorSlots: newCallSlots(3, 2), userSlots: newCallSlots(2, 1)}
}

// checkOperator is the permissionCheck of the operator grant.
func (s *Server) checkOperator(authState *auth.State, identity auth.Identity) error {
	return authState.CheckOperator(identity, s.state.Settings().OperatorRole)
}

// keyAccess is what a call about a range of keys reveals.
type keyAccess struct {
	keys keyrange.Range
	// Without needsGrant, the caller must be able to read the keys even for their names.
	needsGrant, revealsValues bool
}

func (s *Server) newKeyCheck(access keyAccess) permissionCheck {
	return func(authState *auth.State, identity auth.Identity) error {
		if access.needsGrant {
			if err := s.checkOperator(authState, identity); err != nil || !access.revealsValues {
				return err
			}
		}
		return authState.CheckRead(identity, access.keys.Key, access.keys.End)
	}
}

// authorizeKeys returns access, with needsGrant also set if the caller has the grant. Later checks of the call then notice its loss.
func (s *Server) authorizeKeys(ctx context.Context, access keyAccess) (keyAccess, error) {
	_, err := s.authorizeAfterBarrier(ctx, func(authState *auth.State, identity auth.Identity) error {
		access.needsGrant = access.needsGrant || s.checkOperator(authState, identity) == nil
		return s.newKeyCheck(access)(authState, identity)
	})
	return access, err
}

func (s *Server) getStoreDate() int64 {
	if s.estimateStoreTime == nil {
		return time.Now().UnixMilli()
	}
	return s.estimateStoreTime().UnixMilli()
}

func (s *operatorService) GetSession(ctx context.Context, _ *adminpb.SessionRequest) (*adminpb.SessionResponse, error) {
	identity, err := s.authorizeDiagnostic(ctx, (*auth.State).CheckUser)
	if err != nil {
		return nil, err
	}
	limits := s.getLimits().WithDefaults()
	return &adminpb.SessionResponse{
		Header: s.newCurrentHeader(), User: formatName(identity.User), IsOperator: s.checkOperator(s.state.Auth(), identity) == nil,
		StoreDate: s.getStoreDate(), MaxTxnOps: state.GetConditionalPutLimit(limits), MaxRequestBytes: limits.RequestBytes,
	}, nil
}

func (s *operatorService) GetStatus(ctx context.Context, _ *adminpb.ClusterStatusRequest) (*adminpb.ClusterStatusResponse, error) {
	if _, err := s.authorizeDiagnostic(ctx, s.checkOperator); err != nil {
		return nil, err
	} else if s.archive == nil {
		return nil, errNoArchive
	}
	document, err := s.archive.ReadStatus(ctx)
	if err != nil {
		return nil, err
	}
	return &adminpb.ClusterStatusResponse{Header: s.newCurrentHeader(), Status: document}, nil
}

package api

import (
	"context"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// ExtendToken signs what each use of a token implies on one member: it is valid for another
// --auth-token-ttl. The token itself is still verified at each use, so revocations end it as before.
func (s *adminService) ExtendToken(ctx context.Context, request *adminpb.ExtendTokenRequest) (*adminpb.ExtendTokenResponse, error) {
	token := strings.TrimPrefix(request.Token, "Bearer ")
	if token == "" {
		return nil, rpctypes.ErrGRPCUserEmpty
	}
	if response, err := s.tokens.extendToken(token, request.Extension, s.state.Auth()); err == nil {
		return response, nil
	}
	if err := s.backend.Barrier(ctx); err != nil {
		return nil, err
	}
	return s.tokens.extendToken(token, request.Extension, s.state.Auth())
}

func (c *tokenCache) extendToken(token, extension string, authState *auth.State) (*adminpb.ExtendTokenResponse, error) {
	_, err := authState.ReadClaims(token)
	if err == nil && !c.isExtended(token, extension, authState, time.Now()) {
		_, err = c.verifyToken(token, authState, time.Now())
	}
	if err != nil {
		return nil, err
	}
	return &adminpb.ExtendTokenResponse{Extension: authState.IssueExtension(token, c.computeExpiry(time.Now())), TtlNanoseconds: int64(c.ttl)}, nil
}

func (c *tokenCache) isExtended(token, extension string, authState *auth.State, now time.Time) bool {
	earlier, _ := c.readClocks(now)
	return authState.IsExtended(token, extension, earlier)
}

// verifyCallToken is verifyToken, and also accepts an expired token if the call has an extension of it.
func (c *tokenCache) verifyCallToken(ctx context.Context, token string, authState *auth.State, now time.Time) (auth.Identity, error) {
	identity, err := c.verifyToken(token, authState, now)
	if err == nil || !c.isExtended(token, getMetadata(ctx, adminpb.TokenExtensionKey), authState, now) {
		return identity, err
	}
	// This entry is fresh and has no authState, so verifyToken checks everything but the expiry.
	c.entries.Store(token, &cachedToken{verifiedAt: now})
	return c.verifyToken(token, authState, now)
}

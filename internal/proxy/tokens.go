package proxy

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
)

const (
	// maxExtendedTokenCount and maxExtendedTokenBytes bound the memory of tokenExtensions.
	maxExtendedTokenCount = 16 << 10
	maxExtendedTokenBytes = 4 << 10
	// assumedTokenTTL applies until a member has reported its --auth-token-ttl.
	assumedTokenTTL = 30 * time.Second
	// extensionsPerTTL leaves two thirds of the TTL for retries.
	extensionsPerTTL = 3
	// extensionTimeout is short because a member needs no store request for a valid extension.
	extensionTimeout       = time.Second
	minExtensionRetryDelay = 50 * time.Millisecond
)

// tokenExtensions keeps the tokens that callers use valid on all members. Each member
// extends a token only at the uses that it sees, and the proxy chooses which member that is.
type tokenExtensions struct {
	mutex   sync.Mutex
	byToken map[string]*extendedToken
	// count is the length of byToken.
	count atomic.Int64
}

type extendedToken struct {
	// extension is empty until a member has issued one. Only runExtensions writes it.
	extension     string
	openCallCount int
	lastCallEnd   time.Time
}

// holdToken keeps token valid until --auth-token-ttl after the end of callCtx.
func (p *proxy) holdToken(callCtx context.Context, token string) {
	// No use extends an outside JWT, and only those have a dot.
	if token == "" || len(token) > maxExtendedTokenBytes || strings.Contains(token, ".") {
		return
	}
	e := &p.tokens
	e.mutex.Lock()
	defer e.mutex.Unlock()
	held := e.byToken[token]
	if held == nil {
		if len(e.byToken) >= maxExtendedTokenCount {
			return
		}
		held = new(extendedToken)
		e.byToken[token] = held
		e.count.Add(1)
		go e.runExtensions(p.drainCtx, adminpb.NewAdminClient(p.conn), token, held)
	}
	held.openCallCount++
	context.AfterFunc(callCtx, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		held.openCallCount, held.lastCallEnd = held.openCallCount-1, time.Now()
	})
}

// runExtensions ends once token is invalid, or has been idle for the TTL.
func (e *tokenExtensions) runExtensions(ctx context.Context, admin adminpb.AdminClient, token string, held *extendedToken) {
	for ttl, retryDelay := assumedTokenTTL, minExtensionRetryDelay; ctx.Err() == nil; {
		attemptCtx, cancel := context.WithTimeout(ctx, extensionTimeout+retryDelay)
		response, err := admin.ExtendToken(attemptCtx, &adminpb.ExtendTokenRequest{Token: token, Extension: held.extension})
		cancel()
		isInvalid := status.Code(err) == codes.Unauthenticated
		if err == nil {
			e.mutex.Lock()
			held.extension = response.Extension
			e.mutex.Unlock()
			ttl, retryDelay = max(time.Duration(response.TtlNanoseconds), time.Second), minExtensionRetryDelay
			sleep(ctx, ttl/extensionsPerTTL)
		} else if !isInvalid {
			sleep(ctx, retryDelay)
			retryDelay = min(2*retryDelay, ttl/(2*extensionsPerTTL))
		}
		if e.removeIfEnded(token, isInvalid, ttl) {
			return
		}
	}
}

func (e *tokenExtensions) removeIfEnded(token string, isInvalid bool, ttl time.Duration) (isRemoved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if held := e.byToken[token]; !isInvalid && (held.openCallCount > 0 || time.Since(held.lastCallEnd) < ttl) {
		return false
	}
	delete(e.byToken, token)
	e.count.Add(-1)
	return true
}

// GetRequestMetadata implements credentials.PerRPCCredentials, so that each attempt and each resumed stream gets the newest extension.
func (e *tokenExtensions) GetRequestMetadata(ctx context.Context, _ ...string) (added map[string]string, _ error) {
	if e.count.Load() == 0 {
		return added, nil
	}
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, token := range outgoing[rpctypes.TokenFieldNameGRPC] {
		if held := e.byToken[token]; held != nil && held.extension != "" {
			added = map[string]string{adminpb.TokenExtensionKey: held.extension}
		}
	}
	return added, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials. An extension goes only where its token does.
func (*tokenExtensions) RequireTransportSecurity() bool { return false }

package proxy

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// repeatedLoginTimeout is how long a login that has an earlier result waits for the store.
const repeatedLoginTimeout = time.Second

// acceptedLogin is the last successful login on a connection to one of --listen-stale-read-urls, until a member refuses its token.
type acceptedLogin struct {
	digest   [sha256.Size]byte
	response *pb.AuthenticateResponse
}

// invokeStaleLogin lets streams open in an outage of the store: clientv3 logs in for each, and a login needs the store.
// A caller that repeats its last login, with that login's token, then gets the same token back, and so no new access.
func invokeStaleLogin(call forwardedCall, request *pb.AuthenticateRequest, response *pb.AuthenticateResponse, invoke func(forwardedCall) error) error {
	lastLogin, callerCtx := &getCaller(call.ctx).lastLogin, call.ctx
	last, digest := lastLogin.Load(), sha256.Sum256(fmt.Appendf(nil, "%q%q", request.Name, request.Password))
	isRepeated := last != nil && last.digest == digest && last.response.Token == call.token
	if isRepeated {
		ctx, cancel := context.WithTimeout(call.ctx, repeatedLoginTimeout)
		defer cancel()
		call.ctx = ctx
	}
	err := invoke(call)
	switch code := status.Code(err); {
	case err == nil:
		lastLogin.Store(&acceptedLogin{digest, proto.CloneOf(response)})
	case isRepeated && callerCtx.Err() == nil && (code == codes.Unavailable || code == codes.DeadlineExceeded):
		proto.Merge(response, last.response)
		return nil
	case isRepeated && callerCtx.Err() == nil:
		lastLogin.CompareAndSwap(last, nil)
	}
	return err
}

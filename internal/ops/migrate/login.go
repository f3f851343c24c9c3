package migrate

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
)

// WithSharedLogins merges the concurrent logins of one connection. clientv3 logs in
// for each call that finds the token expired, and each login costs the server a password hash.
func WithSharedLogins() grpc.DialOption {
	var logins singleflight.Group
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if login, isLogin := response.(*pb.AuthenticateResponse); isLogin {
			isSender := false
			token, err, _ := logins.Do(fmt.Sprintf("%p", conn), func() (any, error) {
				isSender = true
				err := invoke(ctx, method, request, login, conn, options...)
				return login.Token, err
			})
			// The error of another call may come from that call's context.
			if err == nil || isSender {
				login.Token, _ = token.(string)
				return err
			}
		}
		return invoke(ctx, method, request, response, conn, options...)
	})
}

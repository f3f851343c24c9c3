package replica

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
)

// ErrBatchExpired is an ErrGRPCTimeout whose command has not taken effect and never will,
// so it may be proposed again. A jump of log time expires the batches in flight at once.
var ErrBatchExpired error = batchExpiredError{}

type batchExpiredError struct{}

func (e batchExpiredError) Error() string              { return e.Unwrap().Error() }
func (batchExpiredError) Unwrap() error                { return rpctypes.ErrGRPCTimeout }
func (e batchExpiredError) GRPCStatus() *status.Status { return status.Convert(e.Unwrap()) }

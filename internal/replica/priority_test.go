package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestOnlyRenewalsAndReleasesBypassTheWindow(t *testing.T) {
	deletion, put := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{}}}, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{}}
	for name, test := range map[string]struct {
		command  command.Command
		expected log.Priority
	}{
		"renewal":          {command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{}}, log.PriorityUrgent},
		"revocation":       {command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{}}, log.PriorityLimited},
		"unlock":           {command.Command{DeleteRange: &pb.DeleteRangeRequest{}}, log.PriorityLimited},
		"resignation":      {command.Command{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{deletion}}}, log.PriorityLimited},
		"large deletion":   {command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: make([]byte, maxReleaseBytes)}}, log.PriorityBulk},
		"deletion and put": {command.Command{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{deletion, put}}}, log.PriorityBulk},
		"put":              {command.Command{Put: &pb.PutRequest{}}, log.PriorityBulk},
	} {
		assert.Equal(t, test.expected, selectPriority(&test.command, len(command.Encode(test.command))), name)
	}
}

// Package top adds up the usage that the members of a cluster report.
package top

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/gather"
)

var errNoHistory = errors.New("its release keeps no earlier load")

// Collect fails only if no member answers.
func Collect(ctx context.Context, cluster *gather.Cluster, options Options) (Report, error) {
	newRequest := func(asksPeers bool) *adminpb.UsageRequest {
		return &adminpb.UsageRequest{PrefixDepth: uint32(options.PrefixDepth), WindowSeconds: uint32(math.Ceil(options.Since.Seconds())), AllMembers: asksPeers}
	}
	sum, missing, err := gather.Collect(ctx, cluster, gather.Question[*adminpb.UsageResponse]{
		Merge: newRequest(false).MergeResponses,
		Ask: func(ctx context.Context, conn *grpc.ClientConn, asksPeers bool) (*adminpb.UsageResponse, error) {
			response, err := adminpb.NewAdminClient(conn).GetUsage(ctx, newRequest(asksPeers))
			if err != nil || response.Coverage != nil {
				return response, err
			} else if options.Since != 0 {
				return nil, errNoHistory
			}
			response.Coverage = &adminpb.Coverage{MemberIds: []uint64{response.MemberId}} // A member of 0.3 answers for itself alone.
			return response, nil
		},
	})
	if err != nil {
		return Report{}, err
	}
	return newReport(sum, missing, options), nil
}

// Package top adds up the usage that the members of a cluster report.
package top

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/usage"
)

// memberTimeout keeps a member that does not answer from holding up the report.
const memberTimeout = 2 * time.Second

// Collector is not safe for concurrent use.
type Collector struct {
	client  *clientv3.Client
	options Options
	// members is the last member list that could be read.
	members []*pb.Member

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

// NewCollector returns a Collector that connects to each member as client does.
func NewCollector(client *clientv3.Client, options Options) *Collector {
	return &Collector{client: client, options: options, connections: map[string]*grpc.ClientConn{}}
}

// Close closes the connections to the members.
func (c *Collector) Close() {
	for _, connection := range c.connections {
		connection.Close()
	}
}

// Collect asks the client's endpoints and the listed members. It fails only if none answers.
func (c *Collector) Collect(ctx context.Context) (Report, error) {
	listContext, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	if list, err := c.client.MemberList(listContext, clientv3.WithSerializable()); err == nil {
		c.members = list.Members
	}
	// A member's advertised URL may be unreachable from here, while an endpoint reaches it.
	urls := c.client.Endpoints()
	for _, member := range c.members {
		for _, url := range member.ClientURLs {
			if !c.options.RequiresTLS || strings.HasPrefix(url, "https://") {
				urls = append(urls, url)
			}
		}
	}
	responses, errorsByURL := c.requestAll(ctx, slices.Compact(slices.Sorted(slices.Values(urls))))
	if len(responses) == 0 {
		err := errorsByURL[urls[0]]
		return Report{}, fmt.Errorf("no member has reported its usage: %s: %s", urls[0], status.Convert(err).Message())
	}
	sum := usage.NewReport()
	for _, response := range responses {
		response.AddTo(&sum)
	}
	report := newReport(sum, len(responses), c.options)
	for _, member := range c.members {
		if responses[member.ID] == nil {
			err := errors.New("none of its client URLs reaches it")
			for _, url := range member.ClientURLs {
				err = cmp.Or(errorsByURL[url], err)
			}
			report.Missing = append(report.Missing, MissingMember{member.Name, status.Convert(err).Message()})
		}
	}
	return report, nil
}

// requestAll returns one response for each member ID. It stops waiting once every listed member has answered.
func (c *Collector) requestAll(ctx context.Context, urls []string) (map[uint64]*adminpb.UsageResponse, map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	responses, errorsByURL := map[uint64]*adminpb.UsageResponse{}, map[string]error{}
	var calls sync.WaitGroup
	for _, url := range urls {
		calls.Go(func() {
			response, err := c.requestUsage(ctx, url)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if errorsByURL[url] = err; err != nil {
				return
			}
			responses[response.MemberId] = response
			if len(c.members) > 0 && !slices.ContainsFunc(c.members, func(member *pb.Member) bool { return responses[member.ID] == nil }) {
				cancel()
			}
		})
	}
	calls.Wait()
	return responses, errorsByURL
}

func (c *Collector) requestUsage(ctx context.Context, url string) (_ *adminpb.UsageResponse, err error) {
	c.mutex.Lock()
	connection := c.connections[url]
	if connection == nil {
		if connection, err = c.client.Dial(url); err == nil {
			c.connections[url] = connection
		}
	}
	c.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return adminpb.NewAdminClient(connection).GetUsage(ctx, &adminpb.UsageRequest{PrefixDepth: uint32(c.options.PrefixDepth)})
}

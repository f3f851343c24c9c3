// Package gather adds up what each member of a cluster knows alone.
package gather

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
	"github.com/nilvane/tailrace/internal/base/commandline"
)

// memberTimeout keeps a member that does not answer from holding up the result.
const memberTimeout = 2 * time.Second

// Response is the answer of one or more members.
type Response interface{ GetCoverage() *adminpb.Coverage }

// Question is one call.
type Question[R Response] struct {
	// Ask sets all_members of its request to asksPeers.
	Ask   func(ctx context.Context, conn *grpc.ClientConn, asksPeers bool) (R, error)
	Merge func(a, b R) R
}

// MissingMember is a listed member whose data a result lacks.
type MissingMember struct {
	Name  string `json:"name"`
	Error string `json:"error"`
}

// FormatMissing returns a line for each member.
func FormatMissing(members []MissingMember) string {
	var text strings.Builder
	for _, member := range members {
		fmt.Fprintf(&text, "Missing: %s: %s\n", commandline.EscapeText(member.Name), commandline.EscapeText(member.Error))
	}
	return text.String()
}

// Cluster is not safe for concurrent use.
type Cluster struct {
	client *clientv3.Client
	// requiresTLS keeps the credentials from the members' plaintext URLs.
	requiresTLS bool
	// members is the last member list that could be read.
	members []*pb.Member

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

// NewCluster returns a Cluster that connects to each member as client does.
func NewCluster(client *clientv3.Client, requiresTLS bool) *Cluster {
	return &Cluster{client: client, requiresTLS: requiresTLS, connections: map[string]*grpc.ClientConn{}}
}

// Close closes the connections to the members.
func (c *Cluster) Close() {
	for _, connection := range c.connections {
		connection.Close()
	}
}

// Collect has one member ask its peers, and then asks the missing ones itself, because
// peer links may be cut and a member may lag. It fails only if none answers.
func Collect[R Response](ctx context.Context, c *Cluster, question Question[R]) (sum R, missing []MissingMember, err error) {
	firstCtx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	if list, err := c.client.MemberList(firstCtx, clientv3.WithSerializable()); err == nil {
		c.members = list.Members
	}
	sum, firstErr := question.Ask(firstCtx, c.client.ActiveConnection(), true)
	hasSum := firstErr == nil
	isMissing := func(member *pb.Member) bool { return !hasSum || !sum.GetCoverage().Includes(member.ID) }
	ctx, cancel = context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	errorsByURL := map[string]error{}
	var calls sync.WaitGroup
	for _, url := range c.listURLs(hasSum, isMissing) {
		calls.Go(func() {
			var response R
			connection, err := c.connect(url)
			if err == nil {
				response, err = question.Ask(ctx, connection, false)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			switch errorsByURL[url] = err; {
			case err != nil:
				return
			case !hasSum:
				sum, hasSum = response, true
			case !slices.ContainsFunc(response.GetCoverage().GetMemberIds(), sum.GetCoverage().Includes):
				sum = question.Merge(sum, response)
			}
			if len(c.members) > 0 && !slices.ContainsFunc(c.members, isMissing) {
				cancel()
			}
		})
	}
	if calls.Wait(); !hasSum {
		return sum, nil, fmt.Errorf("no member has answered: %w", firstErr)
	}
	missing = []MissingMember{}
	for _, member := range c.members {
		if isMissing(member) {
			err := errors.New("none of its client URLs reaches it")
			for _, url := range member.ClientURLs {
				err = cmp.Or(errorsByURL[url], err)
			}
			missing = append(missing, MissingMember{member.Name, status.Convert(err).Message()})
		}
	}
	return sum, missing, nil
}

// listURLs includes the client's endpoints, because one of them may reach a member whose advertised URL is unreachable from here.
func (c *Cluster) listURLs(hasAnswer bool, isMissing func(*pb.Member) bool) []string {
	if hasAnswer && !slices.ContainsFunc(c.members, isMissing) {
		return nil
	}
	urls := c.client.Endpoints()
	for _, member := range c.members {
		for _, url := range member.ClientURLs {
			if isMissing(member) && (!c.requiresTLS || strings.HasPrefix(url, "https://")) {
				urls = append(urls, url)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(urls)))
}

func (c *Cluster) connect(url string) (_ *grpc.ClientConn, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection := c.connections[url]
	if connection == nil {
		if connection, err = c.client.Dial(url); err == nil {
			c.connections[url] = connection
		}
	}
	return connection, err
}

package history

import (
	"context"
	"log/slog"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

// Sources are where List may look. At least one of Client and Bucket is set.
type Sources struct {
	Client *clientv3.Client
	Bucket *replay.Source
	// Directory is for a replay of Bucket.
	Directory string
	// OlderChanges is what a member does about changes that none holds, if Bucket is nil.
	OlderChanges adminpb.ChangesRequest_OlderChanges
}

// List asks the members first, because that needs no replay.
func List(ctx context.Context, sources Sources, query Query) (err error) {
	if sources.Client == nil {
		return ListFromBucket(ctx, sources.Bucket, sources.Directory, query)
	}
	hasReported, visit := false, query.Visit
	query.Visit = func(change Change) error {
		hasReported = true
		return visit(change)
	}
	// Successive calls reach different members, and one that has just started remembers little.
	for range sources.Client.Endpoints() {
		if err = listFromMember(ctx, sources.Client, query, adminpb.ChangesRequest_REFUSE); err == nil || hasReported || ctx.Err() != nil {
			return err
		}
	}
	switch {
	case sources.Bucket != nil:
		slog.Info("replaying the bucket's log instead of asking the members", "reason", err)
		return ListFromBucket(ctx, sources.Bucket, sources.Directory, query)
	case status.Code(err) == codes.OutOfRange:
		return listFromMember(ctx, sources.Client, query, sources.OlderChanges)
	}
	return err
}

func listFromMember(ctx context.Context, client *clientv3.Client, query Query, olderChanges adminpb.ChangesRequest_OlderChanges) error {
	request := &adminpb.ChangesRequest{
		Key: query.Keys.Key, RangeEnd: query.Keys.End, SinceDate: max(query.Since.UnixMilli(), 0), UntilDate: adminpb.ConvertToDate(query.Until),
		User: query.User, IncludeValues: query.IncludesValues, OlderChanges: olderChanges,
	}
	if query.FirstRevision != 0 {
		request.PageToken = adminpb.FormatChangesToken(query.FirstRevision, 0)
	}
	return adminpb.ReceiveStream(ctx, adminpb.NewOperatorClient(client.ActiveConnection()).ListChanges, request, func(response *adminpb.ChangesResponse) error {
		if response.Notice.Log(); response.OmittedRevision != 0 {
			slog.Warn("omitting the changes that the member no longer holds, or that precede an import or a restore; with the operator role or --store, an explicit --since replays them",
				"through_revision", response.OmittedRevision)
		}
		for _, message := range response.Changes {
			if err := query.Visit(parseChange(message)); err != nil {
				return err
			}
		}
		return nil
	})
}

// BuildMessage returns the wire form of c.
func (c Change) BuildMessage() *adminpb.Change {
	message := &adminpb.Change{
		Date: c.Time.UnixMilli(), Revision: c.Revision, Position: c.Position, IsDeletion: c.IsDeletion(), Key: c.Key,
		ValueBytes: int64(c.ValueBytes), Value: c.Value, Lease: c.Lease, Command: c.Command, User: c.User,
	}
	if c.Address.IsValid() {
		message.Address = c.Address.String()
	}
	return message
}

func parseChange(message *adminpb.Change) Change {
	change := Change{
		Time: adminpb.ConvertToTime(message.Date), Revision: message.Revision, Position: message.Position, Operation: putOperation, Key: message.Key,
		ValueBytes: int(message.ValueBytes), Value: message.Value, Lease: message.Lease, Command: message.Command, User: message.User,
	}
	if message.IsDeletion {
		change.Operation = deleteOperation
	}
	change.Address, _ = netip.ParseAddrPort(message.Address) // An absent one stays invalid.
	return change
}

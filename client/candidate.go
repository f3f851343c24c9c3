package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

// cleanupTimeout limits the removal of a key after a failed acquisition.
const cleanupTimeout = 5 * time.Second

// candidate is one session's key under one name, in the Election service. A release compares the
// key's create revision, and an acquisition first settles an unfinished release. A release that
// timed out can therefore never delete the key of a later acquisition.
type candidate struct {
	session *concurrency.Session
	name    string
	// key is empty while this candidate certainly has none.
	key string
	// createRevision is 0 while it is unknown.
	createRevision int64
	isOwner        bool
	header         *pb.ResponseHeader
	// repeatCreation, unless nil, repeats under its request ID a write that may still create the key.
	repeatCreation func(context.Context) error
}

// acquire runs attempt, which sets createRevision and header once key is the owner.
func (c *candidate) acquire(ctx context.Context, attempt func() error) error {
	if c.key != "" && !c.isOwner {
		if err := c.release(ctx); err != nil {
			return err
		}
	}
	c.key = fmt.Sprintf("%s/%x", c.name, c.session.Lease())
	err := attempt()
	switch {
	case err == nil:
		c.isOwner = true
	case errors.Is(err, concurrency.ErrLocked):
		c.forgetKey()
	case !c.isOwner:
		// The member cannot withdraw a key whose response was lost.
		cleanupCtx, cancel := context.WithTimeout(c.session.Client().Ctx(), cleanupTimeout)
		defer cancel()
		_ = c.release(cleanupCtx) // The next call repeats it.
	}
	return err
}

func (c *candidate) campaign(ctx context.Context, value string) error {
	return c.acquire(ctx, func() error {
		if c.hasWrappedKV() {
			return c.campaignThroughKV(ctx, value)
		}
		request := appendBytesField(appendIntegerField(appendBytesField(nil, 1, []byte(c.name)), 2, int64(c.session.Lease())), 3, []byte(value))
		header, fields, err := c.invokeService(ctx, campaignMethod, request)
		if err != nil {
			return err
		}
		leader, _ := protowire.ConsumeBytes(findField(fields, 2))
		revision, length := protowire.ConsumeVarint(findField(leader, 3))
		if length < 0 {
			return fmt.Errorf("the response to the campaign for %q has no revision", c.name)
		}
		c.createRevision, c.header = int64(revision), header
		return nil
	})
}

// hasWrappedKV reports a KV such as that of package namespace, whose keys differ from those that the service would use.
func (c *candidate) hasWrappedKV() bool {
	return reflect.TypeOf(c.session.Client().KV) != reflect.TypeOf(clientv3.NewKVFromKVClient(nil, nil))
}

func (c *candidate) campaignThroughKV(ctx context.Context, value string) error {
	election := concurrency.NewElection(c.session, c.name)
	if err := election.Campaign(ctx, value); err != nil {
		return err
	}
	// Campaign also returns if the session has ended meanwhile.
	response, err := c.session.Client().Txn(ctx).If(c.compareCreateRevision(election.Rev())).Commit()
	if err != nil {
		return err
	}
	if !response.Succeeded {
		return concurrency.ErrSessionExpired
	}
	c.createRevision, c.header = election.Rev(), response.Header
	return nil
}

func (c *candidate) compareCreateRevision(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(c.key), "=", revision)
}

func (c *candidate) release(ctx context.Context) error {
	c.isOwner = false
	if c.repeatCreation != nil {
		if err := c.repeatCreation(ctx); isUnsettled(ctx, err) {
			return err
		}
		c.repeatCreation = nil
	}
	if c.createRevision == 0 {
		response, err := c.session.Client().Get(ctx, c.key, clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		if len(response.Kvs) == 0 {
			c.forgetKey()
			return nil
		}
		c.createRevision = response.Kvs[0].CreateRevision
	}
	header, err := c.deleteKey(ctx)
	if err == nil {
		c.header = header
		c.forgetKey()
	}
	return err
}

func (c *candidate) deleteKey(ctx context.Context) (*pb.ResponseHeader, error) {
	if c.hasWrappedKV() {
		response, err := c.session.Client().Txn(ctx).If(c.compareCreateRevision(c.createRevision)).Then(clientv3.OpDelete(c.key)).Commit()
		return (*pb.TxnResponse)(response).GetHeader(), err
	}
	leader := appendIntegerField(appendBytesField(nil, 2, []byte(c.key)), 3, c.createRevision)
	header, _, err := c.invokeService(ctx, resignMethod, appendBytesField(nil, 1, leader))
	return header, err
}

// isUnsettled reports an error of clientv3 after which an attempt of the write may still apply.
func isUnsettled(ctx context.Context, err error) bool {
	code := status.Code(err)
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		code = etcdError.Code()
	}
	return err != nil && (ctx.Err() != nil || errors.Is(err, rpctypes.ErrTimeout) || errors.Is(err, rpctypes.ErrTooManyRequests) ||
		code == codes.Unavailable || code == codes.DeadlineExceeded)
}

func (c *candidate) forgetKey() { c.key, c.createRevision, c.isOwner = "", 0, false }

// invokeService takes and returns encoded fields, because generated types for
// the service would conflict with those of a program that also embeds etcd.
func (c *candidate) invokeService(ctx context.Context, method string, requestFields []byte) (header *pb.ResponseHeader, otherFields []byte, err error) {
	// Like every response of etcd, CompactionResponse has the header as field 1. It has no other.
	request, response := new(emptypb.Empty), new(pb.CompactionResponse)
	request.ProtoReflect().SetUnknown(requestFields)
	err = c.session.Client().ActiveConnection().Invoke(ctx, method, request, response, grpc.WaitForReady(true))
	if status.Convert(err).Message() == concurrency.ErrSessionExpired.Error() {
		return nil, nil, concurrency.ErrSessionExpired
	} else if err != nil {
		return nil, nil, clientv3.ContextError(ctx, rpctypes.Error(err))
	}
	return response.Header, response.ProtoReflect().GetUnknown(), nil
}

func appendBytesField(fields []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(fields, number, protowire.BytesType), value)
}

func appendIntegerField(fields []byte, number protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(fields, number, protowire.VarintType), uint64(value))
}

// findField returns the encoded value of a field, or nil.
func findField(fields []byte, expected protowire.Number) []byte {
	for {
		number, _, length := protowire.ConsumeField(fields)
		if length < 0 {
			return nil
		}
		if number == expected {
			return fields[protowire.SizeTag(number):length]
		}
		fields = fields[length:]
	}
}

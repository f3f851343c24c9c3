package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
)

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
	// unsettledIDs are the request IDs of writes that may still create the key.
	unsettledIDs []string
	// mayRepeatResignation is set after a resignation with an unknown outcome, which a cleanup may have finished.
	mayRepeatResignation bool
	// cleanup is the last one that this candidate has started, until it is adopted.
	cleanup *cleanup
	// sparedRevision is set in the cleanup of an owner's call, which removes only a key with another create revision.
	sparedRevision int64
}

func (c *candidate) formatKey() string { return fmt.Sprintf("%s/%x", c.name, c.session.Lease()) }

// acquire runs attempt, which sets createRevision and header once key is the owner.
func (c *candidate) acquire(ctx context.Context, attempt func() error) (err error) {
	if err := c.adoptCleanup(ctx); err != nil {
		return err
	}
	defer func() {
		if err != nil && c.key != "" && (!c.isOwner || len(c.unsettledIDs) > 0) {
			c.startCleanup().waitForEnd(ctx)
		}
	}()
	if c.key != "" && !c.isOwner {
		if err := c.release(ctx); err != nil {
			return err
		}
	}
	c.key, c.mayRepeatResignation = c.formatKey(), false
	if err = attempt(); err == nil {
		c.isOwner = true
	} else if errors.Is(err, concurrency.ErrLocked) {
		c.dropOwnership()
	}
	return err
}

func (c *candidate) campaign(ctx context.Context, value string) error {
	return c.acquire(ctx, func() error {
		if c.hasWrappedKV() {
			return c.campaignThroughKV(ctx, value)
		}
		request := appendBytesField(appendIntegerField(appendBytesField(nil, 1, []byte(c.name)), 2, int64(c.session.Lease())), 3, []byte(value))
		// Under the caller's request ID, a write that attempts does not list would create the key.
		outgoing, _ := metadata.FromOutgoingContext(ctx)
		delete(outgoing, RequestIDKey)
		var attempts attemptRecorder
		header, fields, err := c.invokeService(metadata.NewOutgoingContext(ctx, outgoing), campaignMethod, request, grpc.PerRPCCredentials(&attempts))
		if isRequestIDRefusal(err) { // This host's clock is wrong, so the member chooses the ID.
			header, fields, err = c.invokeService(ctx, campaignMethod, request)
		}
		if err != nil {
			if isUnsettled(ctx, err) {
				c.unsettledIDs = append(c.unsettledIDs, attempts.getIDs()...)
			}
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

// commitCreation commits a transaction that may create the key.
func (c *candidate) commitCreation(ctx context.Context, build func(clientv3.Txn) clientv3.Txn) (*clientv3.TxnResponse, error) {
	requestID := uuid.Must(uuid.NewV7()).String()
	response, err := build(c.session.Client().Txn(WithRequestID(ctx, requestID))).Commit()
	if isRequestIDRefusal(err) { // This host's clock is wrong, and an ID without a timestamp needs none.
		requestID = uuid.NewString()
		response, err = build(c.session.Client().Txn(WithRequestID(ctx, requestID))).Commit()
	}
	if isUnsettled(ctx, err) {
		c.unsettledIDs = append(c.unsettledIDs, requestID)
	}
	return response, err
}

// hasWrappedKV reports a KV such as that of package namespace, whose keys differ from those that the service would use.
func (c *candidate) hasWrappedKV() bool {
	return reflect.TypeOf(c.session.Client().KV) != reflect.TypeOf(clientv3.NewKVFromKVClient(nil, nil))
}

// campaignThroughKV does not use concurrency.Election, whose creation has no request ID and whose cleanup has no deadline.
func (c *candidate) campaignThroughKV(ctx context.Context, value string) error {
	client, prefix := c.session.Client(), c.name+"/"
	response, err := c.commitCreation(ctx, func(txn clientv3.Txn) clientv3.Txn {
		return txn.Then(clientv3.OpPut(c.key, value, clientv3.WithLease(c.session.Lease())),
			clientv3.OpGet(c.key, clientv3.WithKeysOnly()), clientv3.OpGet(prefix, append(clientv3.WithFirstCreate(), clientv3.WithKeysOnly())...))
	})
	if err != nil {
		return err
	}
	revision := response.Responses[1].GetResponseRange().Kvs[0].CreateRevision
	// An owner whose key was deleted has just created another one, which a failure must remove.
	c.isOwner, c.createRevision = c.isOwner && revision == c.createRevision, revision
	for isOwner := response.Responses[2].GetResponseRange().Kvs[0].CreateRevision == revision; !isOwner; {
		getPredecessor := clientv3.OpGet(prefix, append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(revision-1), clientv3.WithKeysOnly())...)
		if response, err = client.Txn(ctx).If(c.compareCreateRevision(revision)).Then(getPredecessor).Commit(); err != nil {
			return err
		} else if !response.Succeeded {
			return concurrency.ErrSessionExpired
		}
		predecessors := response.Responses[0].GetResponseRange().Kvs
		if isOwner = len(predecessors) == 0; !isOwner {
			if err := waitForDeletion(ctx, client, string(predecessors[0].Key), response.Header.Revision); err != nil {
				return err
			}
		}
	}
	c.header = response.Header
	return nil
}

// waitForDeletion returns nil once key may have been deleted after revision.
func waitForDeletion(ctx context.Context, watcher clientv3.Watcher, key string, revision int64) error {
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range watcher.Watch(watchCtx, key, clientv3.WithRev(revision+1), clientv3.WithFilterPut()) {
		if len(response.Events) > 0 || response.CompactRevision != 0 {
			return nil
		} else if err := response.Err(); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("the watch of %q has ended, because its client is closed", key))
}

func (c *candidate) compareCreateRevision(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(c.key), "=", revision)
}

// resign is release for the caller. After an unknown outcome it starts a cleanup, which any next acquisition must complete.
func (c *candidate) resign(ctx context.Context) (hadKey bool, err error) {
	if err := c.adoptCleanup(ctx); err != nil {
		return true, err
	}
	hadKey, c.mayRepeatResignation = c.key != "" || c.mayRepeatResignation, false
	if c.key == "" {
		return hadKey, nil
	}
	if err = c.release(ctx); isUnsettled(ctx, err) {
		c.startCleanup()
		c.mayRepeatResignation = true
	}
	return true, err
}

func (c *candidate) release(ctx context.Context) error {
	c.isOwner = false
	for len(c.unsettledIDs) > 0 {
		if err := c.revokeCreation(ctx, c.unsettledIDs[0]); err != nil {
			return err
		}
		c.unsettledIDs, c.createRevision = c.unsettledIDs[1:], 0
	}
	if c.createRevision == 0 {
		response, err := c.session.Client().Get(ctx, c.key, clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		if len(response.Kvs) == 0 || response.Kvs[0].CreateRevision == c.sparedRevision {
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

// revokeCreation spends requestID on a write without an effect. The write that was sent under it has
// then either applied or never will, so a later read that finds no key proves that none is created.
func (c *candidate) revokeCreation(ctx context.Context, requestID string) (err error) {
	// A refusal settles the ID, but the retry policy reports it as a timeout while another copy waits on a paused member.
	const maxCallCount = 3
	for range maxCallCount {
		_, err = c.session.Client().Txn(WithRequestID(ctx, requestID)).If(c.compareCreateRevision(-1)).Then(clientv3.OpDelete(c.key)).Commit()
		if !errors.Is(err, rpctypes.ErrTimeout) {
			break
		}
	}
	if isRequestIDRefusal(err) {
		return nil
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

// isRequestIDRefusal reports a request ID that is spent, or too far from the log's date to be accepted.
func isRequestIDRefusal(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), "tailrace: request ID ")
}

// isUnsettled reports an error of clientv3 after which an attempt of the write may still apply.
func isUnsettled(ctx context.Context, err error) bool {
	code := status.Code(err)
	if etcdError, isEtcdError := errors.AsType[rpctypes.EtcdError](err); isEtcdError {
		code = etcdError.Code()
	}
	return err != nil && (ctx.Err() != nil || errors.Is(err, rpctypes.ErrTimeout) || errors.Is(err, rpctypes.ErrTooManyRequests) || errors.Is(err, errAttemptResent) ||
		code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled || code == codes.Internal)
}

func (c *candidate) forgetKey() {
	c.key, c.createRevision, c.isOwner, c.unsettledIDs = "", 0, false, nil
}

// dropOwnership follows a response that shows the key to be no owner. A write may still create it again.
func (c *candidate) dropOwnership() {
	if c.isOwner = false; len(c.unsettledIDs) == 0 {
		c.forgetKey()
	}
}

// invokeService takes and returns encoded fields, because generated types for
// the service would conflict with those of a program that also embeds etcd.
func (c *candidate) invokeService(ctx context.Context, method string, requestFields []byte, options ...grpc.CallOption) (header *pb.ResponseHeader, otherFields []byte, err error) {
	// Like every response of etcd, CompactionResponse has the header as field 1. It has no other.
	request, response := new(emptypb.Empty), new(pb.CompactionResponse)
	request.ProtoReflect().SetUnknown(requestFields)
	err = c.session.Client().ActiveConnection().Invoke(ctx, method, request, response, append(options, grpc.WaitForReady(true))...)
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

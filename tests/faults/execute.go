package faults

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

// execute sends one request, or several puts as one transaction, and records
// them. It returns the response to the first.
func (r *Recorder) execute(ctx context.Context, session *session, requests ...historycheck.Request) (historycheck.Response, error) {
	if requestID := requests[0].RequestID; requestID != "" {
		ctx = client.WithRequestID(ctx, requestID)
	}
	call := historycheck.Interval{Start: r.getTime()}
	responses, err := sendRequests(ctx, session, requests)
	call.End = r.getTime()
	operation := historycheck.Operation{Session: session.name, Interval: call, Outcome: classifyOutcome(err)}
	if err != nil {
		operation.Error, responses = err.Error(), make([]historycheck.Response, len(requests))
	} else if requests[0].Kind != historycheck.Get {
		session.writeCount.Add(1)
	}
	r.updateHistory(func(h *historycheck.History) {
		for index, request := range requests {
			operation.Request, operation.Response = request, responses[index]
			h.Operations = append(h.Operations, operation)
		}
	})
	r.observeRevision(operation.Revision)
	return responses[0], err
}

// classifyOutcome follows the documentation: only a timeout, a cancellation or
// an unavailable member leaves the outcome open.
func classifyOutcome(err error) historycheck.Outcome {
	if err == nil {
		return historycheck.Succeeded
	}
	code := status.Code(err)
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdError.Code()
	} else if code == codes.Unknown {
		code = status.FromContextError(err).Code()
	}
	if code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
		return historycheck.Unknown
	}
	return historycheck.Refused
}

func sendRequests(ctx context.Context, kv clientv3.KV, requests []historycheck.Request) ([]historycheck.Response, error) {
	var operations []clientv3.Op
	for _, request := range requests {
		operations = append(operations, buildOperation(request))
	}
	operation := operations[0]
	if len(operations) > 1 {
		operation = clientv3.OpTxn(nil, operations, nil)
	}
	result, err := kv.Do(ctx, operation)
	switch {
	case err != nil:
		return nil, err
	case operation.IsGet():
		return []historycheck.Response{newResponse(result.Get().Header, result.Get().Kvs...)}, nil
	case operation.IsPut():
		return []historycheck.Response{newResponse(result.Put().Header, result.Put().PrevKv)}, nil
	case operation.IsDelete():
		return []historycheck.Response{newResponse(result.Del().Header, result.Del().PrevKvs...)}, nil
	}
	var responses []historycheck.Response
	for _, part := range result.Txn().Responses {
		response := newResponse(result.Txn().Header, append(part.GetResponseRange().GetKvs(), part.GetResponsePut().GetPrevKv())...)
		response.IsSwapped = requests[0].Kind == historycheck.CompareAndSwap && result.Txn().Succeeded
		responses = append(responses, response)
	}
	return responses, nil
}

func buildOperation(request historycheck.Request) clientv3.Op {
	put := clientv3.OpPut(request.Key, request.Value, clientv3.WithPrevKV(), clientv3.WithLease(clientv3.LeaseID(request.Lease)))
	switch request.Kind {
	case historycheck.Put:
		return put
	case historycheck.Delete:
		return clientv3.OpDelete(request.Key, clientv3.WithPrevKV())
	case historycheck.CompareAndSwap:
		comparison := clientv3.Compare(clientv3.ModRevision(request.Key), "=", request.ExpectedRevision)
		return clientv3.OpTxn([]clientv3.Cmp{comparison}, []clientv3.Op{put}, []clientv3.Op{clientv3.OpGet(request.Key)})
	}
	options := buildRangeOptions(request.KeyRange, request.ReadRevision)
	if request.IsStale {
		options = append(options, clientv3.WithSerializable())
	}
	return clientv3.OpGet(request.Key, options...)
}

func buildRangeOptions(keyRange historycheck.KeyRange, revision int64) []clientv3.OpOption {
	options := []clientv3.OpOption{clientv3.WithRev(revision)}
	if keyRange.IsPrefix {
		options = append(options, clientv3.WithPrefix())
	}
	return options
}

func newResponse(header *pb.ResponseHeader, keyValues ...*mvccpb.KeyValue) historycheck.Response {
	response := historycheck.Response{Revision: header.Revision}
	for _, keyValue := range keyValues {
		if keyValue != nil {
			response.KeyValues = append(response.KeyValues, convertKeyValue(keyValue))
		}
	}
	return response
}

func convertKeyValue(keyValue *mvccpb.KeyValue) historycheck.KeyValue {
	return historycheck.KeyValue{
		Key: string(keyValue.GetKey()), Value: string(keyValue.GetValue()), Lease: keyValue.GetLease(),
		CreateRevision: keyValue.GetCreateRevision(), ModRevision: keyValue.GetModRevision(), Version: keyValue.GetVersion(),
	}
}

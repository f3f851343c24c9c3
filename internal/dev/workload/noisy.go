package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// In a noisy scenario one client takes as much of one resource as it can. Each keeps Config.Concurrency calls or watches open.
const (
	ScenarioBulkLoad           Scenario = "bulk-load"
	ScenarioSmallPuts          Scenario = "small-puts"
	ScenarioManyReads          Scenario = "many-reads"
	ScenarioUnreadResponses    Scenario = "unread-responses"
	ScenarioDescendingReads    Scenario = "descending-reads"
	ScenarioSortedReads        Scenario = "sorted-reads"
	ScenarioOverlappingWatches Scenario = "overlapping-watches"
	ScenarioLockWaiters        Scenario = "lock-waiters"
	ScenarioMutexWaiters       Scenario = "mutex-waiters"
	ScenarioOverwrites         Scenario = "overwrites"
)

const (
	// overwrittenKeyCount is also the lowest Config.KeyCount.
	overwrittenKeyCount = 16
	// unreadWindowSize is the flow-control window of a stock client, which is all that it takes of a response that it does not read.
	unreadWindowSize = 64 << 10
	// watchedPutInterval is the time between the puts that every overlapping watch gets.
	watchedPutInterval = 20 * time.Millisecond
)

// NoisyScenario has the defaults of one noisy scenario.
type NoisyScenario struct {
	Scenario                         Scenario
	Summary                          string
	concurrency, keyCount, valueSize int
	run                              func(*run, context.Context)
}

// NoisyScenarios lists all of them.
var NoisyScenarios = []NoisyScenario{
	{ScenarioBulkLoad, "Write new keys in transactions, as fast as possible", 256, overwrittenKeyCount, 1000, (*run).runBulkLoad},
	{ScenarioSmallPuts, "Keep thousands of small puts in flight", 10_000, 100_000, 100, (*run).runSmallPuts},
	{ScenarioManyReads, "Keep thousands of small reads in flight", 15_000, 1000, 1000, (*run).runManyReads},
	{ScenarioUnreadResponses, "Ask for a 1 MB value many times, and never read the responses", 300, overwrittenKeyCount, 100, (*run).runUnreadResponses},
	{ScenarioDescendingReads, "Read the last key of a large prefix", 300, 1_000_000, 100, (*run).runDescendingReads},
	{ScenarioSortedReads, "Read the newest key of a large prefix, which scans all of it", 300, 1_000_000, 100, (*run).runSortedReads},
	{ScenarioOverlappingWatches, "Open range watches that all get every put", 50_000, overwrittenKeyCount, 100, (*run).runOverlappingWatches},
	{ScenarioLockWaiters, "Queue on one lock through the Lock service", 5000, overwrittenKeyCount, 100, (*run).runLockWaiters},
	{ScenarioMutexWaiters, "Queue on one lock through clientv3's Mutex", 5000, overwrittenKeyCount, 100, (*run).runMutexWaiters},
	{ScenarioOverwrites, "Overwrite 16 keys with 1 MB values", 16, overwrittenKeyCount, 100, (*run).runOverwrites},
}

func init() {
	for _, noisy := range NoisyScenarios {
		scenarioFunctions[noisy.Scenario] = noisy.run
	}
}

// NewConfig returns the scenario's defaults. The caller sets Endpoints and ClientCount.
func (s NoisyScenario) NewConfig() Config {
	config := NewReferenceConfig()
	config.Scenario, config.Prefix = s.Scenario, "/bench-"+string(s.Scenario)+"/"
	config.Concurrency, config.KeyCount, config.ValueSize, config.Skew = s.concurrency, s.keyCount, s.valueSize, 0
	config.ClientCount, config.WatchCount, config.LeaseCount, config.WriteRate, config.CheckHashes = 0, 0, 0, 0, false
	config.WarmUp, config.Duration, config.RequestTimeout = 0, 20*time.Second, time.Minute
	return config
}

// runConcurrently calls function Concurrency times at once, on the clients in turn. Its context ends with the run.
func (r *run) runConcurrently(ctx context.Context, function func(context.Context, operation, *rand.Rand)) {
	r.runUntilEnd(ctx, func(ctx context.Context) {
		var group sync.WaitGroup
		for index := range r.config.getShardPortion(r.config.Concurrency) {
			o, random := operation{client: r.clients[index%len(r.clients)]}, splitRandom(r.random)
			group.Go(func() { function(ctx, o, random) })
		}
		group.Wait()
	})
}

// runUntilEnd calls function at the start of the warm-up, with a context that ends with the run.
func (r *run) runUntilEnd(ctx context.Context, function func(context.Context)) {
	if !r.sleepUntil(ctx, -r.config.WarmUp) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(r.config.WarmUp+r.config.Duration, cancel).Stop()
	function(ctx)
}

// repeatCalls keeps Concurrency calls of send in flight. The last ones are neither canceled nor counted as errors.
func (r *run) repeatCalls(ctx context.Context, class class, send func(context.Context, operation, *rand.Rand) error) {
	r.runConcurrently(ctx, func(ctx context.Context, o operation, random *rand.Rand) {
		for ctx.Err() == nil {
			o.rank = r.ranks.drawRank(random)
			if step := o.startStep(class); !step.recordResult(send(context.WithoutCancel(ctx), step, random)) {
				sleepFor(ctx, 5*retryDelay)
			}
		}
	})
}

// runBulkLoad counts each key of a transaction as a put.
func (r *run) runBulkLoad(ctx context.Context) {
	r.repeatCalls(ctx, classPut, func(ctx context.Context, o operation, random *rand.Rand) error {
		var request pb.TxnRequest
		for directory, size := random.Uint64(), 0; len(request.Success) < maxBatchKeyCount && size < maxBatchSize; size += r.config.ValueSize {
			key := fmt.Appendf(nil, "%sloaded/%016x/%03d", r.config.Prefix, directory, len(request.Success))
			request.Success = append(request.Success, wrapPut(&pb.PutRequest{Key: key, Value: encodeValue(random, key, r.config.ValueSize, 0, 0)}))
		}
		err := o.client.invokeWrite(ctx, pb.KV_Txn_FullMethodName, &request, &pb.TxnResponse{})
		if err == nil {
			o.client.getRecorder(classPut).untimedCount.Add(uint64(len(request.Success) - 1))
		}
		return err
	})
}

func (r *run) repeatPuts(ctx context.Context, valueSize int) {
	r.repeatCalls(ctx, classPut, func(ctx context.Context, o operation, random *rand.Rand) error {
		return o.client.invokeWrite(ctx, pb.KV_Put_FullMethodName, o.newPut(random, valueSize), &pb.PutResponse{})
	})
}

func (r *run) runSmallPuts(ctx context.Context) { r.repeatPuts(ctx, r.config.ValueSize) }

func (r *run) runOverwrites(ctx context.Context) { r.repeatPuts(ctx, largeValueSize) }

func (r *run) runManyReads(ctx context.Context) {
	r.runConcurrently(ctx, func(ctx context.Context, o operation, random *rand.Rand) {
		for ctx.Err() == nil {
			o.rank = r.ranks.drawRank(random)
			if _, ok := o.startStep(classGet).executeRead(context.WithoutCancel(ctx)); !ok {
				sleepFor(ctx, 5*retryDelay)
			}
		}
	})
}

// repeatLastKeyReads cancels the calls that are in flight at the end, because each may take minutes.
func (r *run) repeatLastKeyReads(ctx context.Context, target pb.RangeRequest_SortTarget) {
	key, end := r.keys.formatRange(keyGroup{})
	request := &pb.RangeRequest{Key: key, RangeEnd: end, Limit: 1, SortOrder: pb.RangeRequest_DESCEND, SortTarget: target}
	r.runConcurrently(ctx, func(ctx context.Context, o operation, _ *rand.Rand) {
		for {
			step, response := o.startStep(classRange), new(pb.RangeResponse)
			_, err := o.client.invoke(ctx, pb.KV_Range_FullMethodName, request, response)
			if ctx.Err() != nil {
				return
			}
			if !step.recordResult(err) {
				sleepFor(ctx, 5*retryDelay)
				continue
			}
			r.checker.checkPairs(keyGroup{}, response.Kvs, response.Header.GetRevision())
			r.checker.checkCount("count of the keys", response.Count, int64(r.config.KeyCount))
		}
	})
}

func (r *run) runDescendingReads(ctx context.Context) { r.repeatLastKeyReads(ctx, pb.RangeRequest_KEY) }

func (r *run) runSortedReads(ctx context.Context) { r.repeatLastKeyReads(ctx, pb.RangeRequest_MOD) }

// runUnreadResponses asks again after each timeout. It counts the requests that it sends.
func (r *run) runUnreadResponses(ctx context.Context) {
	o := operation{client: r.clients[0]}.startStep(classPut)
	put := &pb.PutRequest{Key: []byte(r.config.Prefix + "large"), Value: make([]byte, largeValueSize)}
	if !o.recordResult(o.client.invokeWrite(ctx, pb.KV_Put_FullMethodName, put, &pb.PutResponse{})) {
		return
	}
	connections := map[*client]*grpc.ClientConn{}
	for _, c := range r.clients {
		connection, err := newControlConnection(c.primary.address, r.config.TLS, c.account, grpc.WithStaticStreamWindowSize(unreadWindowSize))
		if err != nil {
			o.startStep(classLarge).recordResult(err)
			return
		}
		defer connection.Close()
		connections[c] = connection
	}
	r.runConcurrently(ctx, func(ctx context.Context, o operation, _ *rand.Rand) {
		for ctx.Err() == nil {
			callContext, cancel := context.WithTimeout(ctx, r.config.RequestTimeout)
			step := o.startStep(classLarge)
			stream, err := connections[o.client].NewStream(callContext, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
			if err == nil {
				err = stream.SendMsg(&pb.RangeRequest{Key: put.Key})
			}
			if ctx.Err() == nil {
				step.recordResult(err)
			}
			<-callContext.Done()
			cancel()
		}
	})
}

// runOverlappingWatches gives each watch a range of its own, so that a member cannot treat them as one.
func (r *run) runOverlappingWatches(ctx context.Context) {
	r.runUntilEnd(ctx, func(ctx context.Context) {
		var group sync.WaitGroup
		defer group.Wait()
		for _, c := range r.clients {
			group.Go(func() {
				if err := c.receiveOverlappingWatches(ctx); ctx.Err() == nil {
					operation{client: c}.startStep(classWatch).recordResult(err)
				}
			})
		}
		for o, random := (operation{client: r.clients[0]}), splitRandom(r.random); sleepFor(ctx, watchedPutInterval); {
			step, put := o.startStep(classPut), o.newPut(random, r.config.ValueSize)
			group.Go(func() {
				step.recordResult(o.client.invokeWrite(context.WithoutCancel(ctx), pb.KV_Put_FullMethodName, put, &pb.PutResponse{}))
			})
		}
	})
}

func (c *client) receiveOverlappingWatches(ctx context.Context) error {
	r := c.run
	connection, err := newControlConnection(c.primary.address, r.config.TLS, c.account)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	if err != nil {
		return err
	}
	go func() {
		key, end := r.keys.formatRange(keyGroup{})
		for index := c.index; index < r.config.getShardPortion(r.config.Concurrency); index += len(r.clients) {
			create := &pb.WatchCreateRequest{Key: key, RangeEnd: fmt.Appendf(nil, "%s%d", end, index)}
			if stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) != nil {
				return // Recv returns the cause.
			}
		}
	}()
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		c.getRecorder(classWatch).untimedCount.Add(uint64(len(response.Events)))
	}
}

package workload

import (
	"context"
	"math/rand/v2"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Scenario selects the requests of a run.
type Scenario string

// The scenarios from ScenarioSequential on are closed-loop and ignore the rates.
const (
	ScenarioMix             Scenario = ""
	ScenarioProbe           Scenario = "probe"
	ScenarioServices        Scenario = "services"
	ScenarioSequential      Scenario = "sequential"
	ScenarioLargeValues     Scenario = "large-values"
	ScenarioPaging          Scenario = "paging"
	ScenarioUnlimitedRanges Scenario = "unlimited-ranges"
	ScenarioDeletePrefix    Scenario = "delete-prefix"
)

const (
	largeValueSize = 1_000_000
	pageSize       = 1000
)

var scenarioFunctions = map[Scenario]func(*run, context.Context){
	ScenarioMix:             (*run).runMix,
	ScenarioProbe:           (*run).runMix,
	ScenarioServices:        (*run).runServices,
	ScenarioSequential:      (*run).runSequential,
	ScenarioLargeValues:     (*run).runLargeValues,
	ScenarioPaging:          (*run).runPaging,
	ScenarioUnlimitedRanges: (*run).runUnlimitedRanges,
	ScenarioDeletePrefix:    (*run).runDeletePrefix,
}

func (r *run) runMix(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { r.generateLoad(ctx) })
	if r.config.ExpireAt > 0 {
		group.Go(func() { r.expireLeases(ctx) })
	}
	if r.config.ReconnectAt > 0 && r.sleepUntil(ctx, r.config.ReconnectAt) {
		for _, c := range r.clients {
			if c.reconnect != nil {
				c.reconnect <- struct{}{}
			}
		}
	}
	r.sleepUntil(ctx, r.config.Duration)
	group.Wait()
}

// runOnClients calls function once for each client, concurrently, from the start of the warm-up.
func (r *run) runOnClients(ctx context.Context, function func(operation, *rand.Rand)) {
	if !r.sleepUntil(ctx, -r.config.WarmUp) {
		return
	}
	var group sync.WaitGroup
	for _, c := range r.clients {
		random := splitRandom(r.random)
		group.Go(func() { function(operation{client: c}, random) })
	}
	group.Wait()
}

// alternatePutAndGet writes a key and reads it back on each client until the end of the run.
func (r *run) alternatePutAndGet(ctx context.Context, putClass, getClass class, drawSize func(*rand.Rand) int) {
	r.runOnClients(ctx, func(o operation, random *rand.Rand) {
		requestContext := context.WithoutCancel(ctx)
		for ctx.Err() == nil && r.clock.getTime() < r.getMeasurementStart()+r.config.Duration {
			o.rank = r.ranks.drawRank(random)
			o.startStep(putClass).putKey(requestContext, random, drawSize(random))
			o.startStep(getClass).executeRead(requestContext)
		}
	})
}

func (r *run) runSequential(ctx context.Context) {
	r.alternatePutAndGet(ctx, classPut, classGet, func(random *rand.Rand) int { return drawValueSize(random, r.config.ValueSize) })
}

func (r *run) runLargeValues(ctx context.Context) {
	r.alternatePutAndGet(ctx, classPut, classGet, func(*rand.Rand) int { return largeValueSize })
}

func (r *run) runPaging(ctx context.Context) {
	r.runOnClients(ctx, func(o operation, _ *rand.Rand) { o.scanKeys(ctx, pageSize) })
}

func (r *run) runUnlimitedRanges(ctx context.Context) {
	r.runOnClients(ctx, func(o operation, _ *rand.Rand) { o.scanKeys(ctx, 0) })
}

// scanKeys reads every key at one revision, limit keys at a time (0: all at
// once). The whole scan is one large operation, and each page a range.
func (o operation) scanKeys(ctx context.Context, limit int64) {
	checker := o.client.run.checker
	scan := o.startStep(classLarge)
	key, end := checker.keys.formatRange(keyGroup{})
	request := &pb.RangeRequest{Key: key, RangeEnd: end, Limit: limit}
	for remainingCount := int64(checker.keyCount); ; {
		page := o.startStep(classRange)
		var response pb.RangeResponse
		if _, err := o.client.invoke(ctx, pb.KV_Range_FullMethodName, request, &response); err != nil {
			scan.recordResult(err)
			return
		}
		if limit > 0 {
			page.recordResult(nil)
		}
		isLast := !response.More || len(response.Kvs) == 0
		if isLast {
			scan.recordResult(nil)
		}
		if request.Revision == 0 {
			request.Revision = response.Header.GetRevision()
		}
		checker.checkPairs(keyGroup{}, response.Kvs, request.Revision)
		checker.checkCount("count of the remaining keys", response.Count, remainingCount)
		if remainingCount -= int64(len(response.Kvs)); isLast || remainingCount < 0 {
			checker.checkCount("keys missing from a scan", remainingCount, 0)
			return
		}
		request.Key = append(response.Kvs[len(response.Kvs)-1].Key, 0) //nolint:gocritic // The next page starts after the last key.
	}
}

// runDeletePrefix deletes the preload markers first, so that the next run preloads again.
func (r *run) runDeletePrefix(ctx context.Context) {
	r.sleepUntil(ctx, 0)
	o := operation{client: r.clients[0]}
	deletePrefix := func(class class, prefix []byte) (int64, bool) {
		var response pb.DeleteRangeResponse
		request := &pb.DeleteRangeRequest{Key: prefix, RangeEnd: getPrefixEnd(prefix)}
		step := o.startStep(class)
		ok := step.recordResult(o.client.invokeWrite(ctx, pb.KV_DeleteRange_FullMethodName, request, &response))
		return response.Deleted, ok
	}
	if _, ok := deletePrefix(classDelete, []byte(r.config.Prefix+markerDirectory)); !ok {
		return
	}
	if deletedCount, ok := deletePrefix(classLarge, []byte(r.keys.prefix)); ok {
		r.checker.checkCount("keys deleted", deletedCount, int64(r.config.KeyCount))
	}
}

package simulation

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// chainOracle passes the oracle the entries that are decided in a separate log: those
// of a tail or a sole bucket, and those of a head once the register names it.
type chainOracle struct {
	simulatedCluster *simulatedCluster
	chains           []*observedChain
	lastSegment      uint64
	// decidedObjects holds the first decided object of each position.
	decidedObjects map[uint64][]byte
	// checkpointedPosition is the highest position at which the bucket has had two verified checkpoints.
	checkpointedPosition uint64
	// hasDeletedEntries lets a member that lags report a gap, and restore a checkpoint.
	hasDeletedEntries bool
	// hasStray is set once a log store has had an entry of another cluster.
	hasStray bool
	// hasLostSurvivor is set once a register names a bucket that was emptied before. The cluster then stops, but gives no wrong answer.
	hasLostSurvivor bool
}

type observedChain struct {
	cluster.Chain
	survivor cluster.LogBucket
	// headObjects holds the first object that the head had at each position.
	headObjects map[uint64][]byte
	// tailStrays are decided once the head has them too, or the register names the tail.
	tailStrays map[uint64][]byte
}

func newChainOracle(w *simulatedCluster) *chainOracle {
	return &chainOracle{simulatedCluster: w, decidedObjects: map[uint64][]byte{}, lastSegment: 1}
}

func (o *chainOracle) getLast() *observedChain { return o.findChain(math.MaxUint64) }

func (o *chainOracle) findChain(segment uint64) *observedChain {
	if o.chains == nil {
		o.addChain(o.simulatedCluster.identity.Log.InitialChain)
	}
	index := len(o.chains) - 1
	for o.chains[index].FirstSegment > segment {
		index--
	}
	return o.chains[index]
}

func (o *chainOracle) addChain(chain cluster.Chain) {
	o.chains = append(o.chains, &observedChain{Chain: chain, headObjects: map[uint64][]byte{}, tailStrays: map[uint64][]byte{}})
}

func (o *chainOracle) observeMainMutation(mutation simstore.Mutation) {
	w := o.simulatedCluster
	var object struct {
		cluster.Chain
		Survivor cluster.LogBucket
	}
	directory, name, _ := strings.Cut(mutation.Key, "/")
	number, _ := strconv.ParseUint(name, 10, 64) // Other directories ignore it.
	if directory == "log" || (directory == "routes" || directory == "survivors") && json.Unmarshal(mutation.Body, &object) != nil {
		w.failf(propertyDurability, "%v of %s in the cluster's own prefix", mutation.Operation, mutation.Key)
	}
	w.oracle.observeMutation(mutation)
	switch directory {
	case "routes":
		o.observeRoute(math.MaxUint64-number, object.Chain)
	case "checkpoints":
		o.observeCheckpoints()
	case "survivors":
		o.observeSurvivor(o.findChain(number), object.Survivor)
	}
}

func (o *chainOracle) observeRoute(segment uint64, route cluster.Chain) {
	w, last := o.simulatedCluster, o.getLast()
	if o.lastSegment++; segment != o.lastSegment || route != last.Chain && route.FirstSegment != segment {
		w.failf(propertyAgreement, "the route %+v of segment %d follows the route %+v of segment %d", route, segment, last.Chain, o.lastSegment-1)
	}
	if route.Generation < last.Generation {
		w.failf(propertyRedundancy, "segment %d returns from generation %d of the layout to %d", segment, last.Generation, route.Generation)
	}
	if route != last.Chain {
		w.recorder.addCount("mirror: new chain", 1)
		o.addChain(route)
	}
}

func (o *chainOracle) observeSurvivor(chain *observedChain, survivor cluster.LogBucket) {
	w := o.simulatedCluster
	if chain.survivor.URL != "" && chain.survivor != survivor {
		w.failf(propertyAgreement, "the chain from segment %d has two survivors", chain.FirstSegment)
	}
	if w.scenario.HasOnlyBadLinks {
		w.failf(propertyRedundancy, "one member's bad link has ended the mirror")
	}
	if chain.survivor = survivor; !o.isIntact(survivor) && o.isNeeded(chain) {
		// The bucket was lost between its proposer's last check and the PUT, while the other one seemed to have failed.
		w.recorder.addCount("mirror: both buckets failed", 1)
		o.hasLostSurvivor, w.mayMembersStop, w.mayGuardsFire = true, true, true
	}
	if survivor != chain.Head {
		w.recorder.addCount("mirror: the tail survives", 1)
		for _, position := range slices.Sorted(maps.Keys(chain.tailStrays)) {
			o.decideEntry(position, chain.tailStrays[position])
		}
		return
	}
	w.recorder.addCount("mirror: the head survives", 1)
	for _, position := range slices.Sorted(maps.Keys(chain.headObjects)) {
		if o.decidedObjects[position] == nil {
			w.recorder.addCount("mirror: entry decided by a failover", 1)
			o.decideEntry(position, chain.headObjects[position])
		}
	}
}

func (o *chainOracle) observeLogMutation(b *logBucket, mutation simstore.Mutation) {
	w := o.simulatedCluster
	w.recorder.tracef("%s: %v %s, %d bytes", b.url, mutation.Operation, mutation.Key, len(mutation.Body))
	position, isEntry := logformat.ParseKey(mutation.Key)
	if !isEntry {
		return
	}
	segment := position / w.scenario.SegmentSize
	chain := o.findChain(segment)
	switch {
	case segment > o.lastSegment, b.url != chain.Head.URL && b.url != chain.Tail.URL:
		w.failf(propertyDurability, "%v of position %d in %s, to which it has no route", mutation.Operation, position, b.url)
	case mutation.Operation != simstore.OperationCreate:
		w.oracle.observeMutation(mutation)
	case b.url == chain.Tail.URL && !o.isIntact(chain.Tail) && chain.tailStrays[position] != nil:
		// The stray was deleted with the bucket, whose answers no longer count.
	case b.url == chain.Tail.URL, chain.Tail.URL == "", chain.survivor == chain.Head:
		o.decideEntry(position, mutation.Body)
	case chain.headObjects[position] == nil:
		if chain.headObjects[position] = mutation.Body; bytes.Equal(chain.tailStrays[position], mutation.Body) {
			o.decideEntry(position, mutation.Body)
		}
	}
}

func (o *chainOracle) decideEntry(position uint64, object []byte) {
	w := o.simulatedCluster
	switch first := o.decidedObjects[position]; {
	case first == nil:
		o.decidedObjects[position] = object
		w.oracle.observeMutation(simstore.Mutation{Operation: simstore.OperationCreate, Key: logformat.FormatKey(position), Body: object})
	case !bytes.Equal(first, object) && position > w.oracle.highestRemovedPosition && o.isNeeded(o.findChain(position/w.scenario.SegmentSize)):
		w.failf(propertyAgreement, "position %d is decided twice", position)
	}
}

func (o *chainOracle) isIntact(bucket cluster.LogBucket) bool {
	w := o.simulatedCluster
	marker, _ := w.getLogBucket(bucket.URL).Lookup(cluster.IdentityKey)
	id, _ := cluster.DecodeBucketID(marker, w.identity.ClusterID, w.identity.Log.StoreURL) // A missing marker has no ID.
	return id == bucket.ID
}

// countIntactCopies returns how many buckets other than excluded hold every decided entry of chain, and may be its survivor.
func (o *chainOracle) countIntactCopies(chain *observedChain, excluded *logBucket) (count int) {
	for _, bucket := range []cluster.LogBucket{chain.Head, chain.Tail} {
		if bucket.URL != "" && o.simulatedCluster.getLogBucket(bucket.URL) != excluded && o.isIntact(bucket) && (chain.survivor.URL == "" || chain.survivor == bucket) {
			count++
		}
	}
	return count
}

// observeCheckpoints follows each change of the verified checkpoints.
func (o *chainOracle) observeCheckpoints() {
	bucket := o.simulatedCluster.bucket
	if keys := bucket.ListKeys("checkpoints/verified/"); len(keys) > 1 {
		var object struct{ Manifest struct{ Position uint64 } }
		body, _ := bucket.Lookup(keys[len(keys)-2])
		_ = json.Unmarshal(body, &object) // A manifest that does not decode has no position.
		o.checkpointedPosition = max(o.checkpointedPosition, object.Manifest.Position)
	}
}

// isNeeded reports whether a restore may need an entry of chain.
func (o *chainOracle) isNeeded(chain *observedChain) bool {
	return chain.FirstSegment >= o.findChain((o.checkpointedPosition+1)/o.simulatedCluster.scenario.SegmentSize).FirstSegment
}

// isRedundant reports whether the documentation promises that the loss of b loses no data.
func (o *chainOracle) isRedundant(b *logBucket) bool {
	o.getLast()
	return !slices.ContainsFunc(o.chains, func(chain *observedChain) bool { return o.isNeeded(chain) && o.countIntactCopies(chain, b) == 0 })
}

func (o *chainOracle) emptyIfRedundant(b *logBucket) bool {
	if b.isInUse || !o.isRedundant(b) {
		return false
	}
	o.removeObjects(b, "mirror: bucket emptied", b.ListKeys(""))
	return true
}

// deleteDispensableEntries leaves the marker of b.
func (o *chainOracle) deleteDispensableEntries(b *logBucket) {
	w := o.simulatedCluster
	o.hasDeletedEntries = true
	o.removeObjects(b, "mirror: earlier entries deleted", slices.DeleteFunc(b.ListKeys(logformat.KeyPrefix), func(key string) bool {
		position, _ := logformat.ParseKey(key)
		return o.isNeeded(o.findChain(position / w.scenario.SegmentSize))
	}))
}

func (o *chainOracle) removeObjects(b *logBucket, event string, keys []string) {
	w := o.simulatedCluster
	w.recorder.tracef("%s: %s", b.url, event)
	w.recorder.addCount(event, 1)
	for _, key := range keys {
		b.removeSilently(key)
	}
}

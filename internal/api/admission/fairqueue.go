package admission

import (
	"container/heap"
	"time"
)

// minSheddingMajority keeps a few flooding clients from shortening the waits of the others.
const minSheddingMajority = 8

// fairQueue orders waiters by self-clocked fair queueing on two levels: clients share the gate
// equally by cost, and the connections of a client share its part. It keeps a flow only while
// that has waiters or a recent refusal, so idle clients take no memory.
type fairQueue struct {
	root flow
}

// flow is the root, a client or a connection.
type flow struct {
	parent *flow
	// waitingCount counts the waiters of the flow and its descendants.
	waitingCount int
	// startTag is the parent's virtual time at which the service of the next waiter starts, and
	// finishTag that at which it ends. The flow with the lowest finishTag goes first.
	startTag, finishTag int64
	// heapIndex is the index in parent.active, while waitingCount is positive.
	heapIndex int

	// These belong to the root and to a client. virtualTime is the finishTag of the child that was served last.
	children    map[any]*flow
	active      flowHeap
	virtualTime int64
	// areChildrenShedding is set while most children had a recent refusal. The overload is then general, and no burst.
	areChildrenShedding bool

	// These belong to a connection.
	head, tail    *waiter
	sheddingUntil time.Time
}

// writeFlowKey separates the prioritized writes of a connection from its other calls.
type writeFlowKey struct{ connection any }

// getFlow returns the flow of w's connection.
func (q *fairQueue) getFlow(w *waiter) *flow {
	client := q.root.getChild(w.caller.Client)
	if w.hasPriority {
		return client.getChild(writeFlowKey{w.caller.Connection})
	}
	return client.getChild(w.caller.Connection)
}

func (f *flow) getChild(key any) *flow {
	child := f.children[key]
	if child == nil {
		if f.children == nil {
			f.children = map[any]*flow{}
		}
		child = &flow{parent: f}
		f.children[key] = child
	}
	return child
}

// selectFlow returns the connection whose oldest waiter is next, or nil.
func (q *fairQueue) selectFlow() *flow {
	if q.root.waitingCount == 0 {
		return nil
	}
	return q.root.active[0].active[0]
}

func (f *flow) getNextCost() int64 {
	if f.head == nil {
		f = f.active[0]
	}
	return f.head.getWeightedCost(f.head.getInstallment())
}

// push appends w to a connection.
func (f *flow) push(w *waiter) {
	if f.head == nil {
		f.head = w
	} else {
		f.tail.next = w
	}
	for f.tail = w; f.parent != nil; f = f.parent {
		if f.waitingCount++; f.waitingCount == 1 {
			f.startTag = f.parent.virtualTime
			f.finishTag = f.startTag + f.getNextCost()
			heap.Push(&f.parent.active, f)
		} else {
			f.updateOrder()
		}
	}
	f.waitingCount++
}

// serve counts cost against the shares of a connection and its client. It follows
// the removal of the waiter that paid it, or the change of that waiter's cost.
func (f *flow) serve(cost int64) {
	for ; f.parent != nil; f = f.parent {
		f.startTag += cost
		f.parent.virtualTime = max(f.parent.virtualTime, f.startTag)
		if f.waitingCount > 0 {
			f.updateOrder()
		}
	}
}

// pop removes the oldest waiter of a connection.
func (f *flow) pop() *waiter {
	w := f.head
	if f.head, w.next = w.next, nil; f.head == nil {
		f.tail = nil
	}
	for ; f.parent != nil; f = f.parent {
		if f.waitingCount--; f.waitingCount == 0 {
			heap.Remove(&f.parent.active, f.heapIndex)
		} else {
			f.updateOrder()
		}
	}
	f.waitingCount--
	return w
}

func (f *flow) updateOrder() {
	if finishTag := f.startTag + f.getNextCost(); finishTag != f.finishTag {
		f.finishTag = finishTag
		heap.Fix(&f.parent.active, f.heapIndex)
	}
}

// isShedding reports whether a connection's demand is known to exceed its share for good.
func (f *flow) isShedding(now time.Time) bool {
	return now.Before(f.sheddingUntil) || f.parent.areChildrenShedding || f.parent.parent.areChildrenShedding
}

// sweep calls visit for each connection, and then deletes the flows that hold no information.
func (q *fairQueue) sweep(now time.Time, visit func(connection *flow)) {
	sheddingClientCount := 0
	for clientKey, client := range q.root.children {
		sheddingCount := 0
		for connectionKey, connection := range client.children {
			if visit(connection); now.Before(connection.sheddingUntil) {
				sheddingCount++
			} else if connection.waitingCount == 0 {
				delete(client.children, connectionKey)
			}
		}
		if client.countSheddingChildren(sheddingCount); sheddingCount > 0 {
			sheddingClientCount++
		} else if len(client.children) == 0 {
			delete(q.root.children, clientKey)
		}
	}
	if q.root.countSheddingChildren(sheddingClientCount); len(q.root.children) == 0 {
		q.root = flow{} // A map never shrinks.
	}
}

func (f *flow) countSheddingChildren(count int) {
	f.areChildrenShedding = count >= minSheddingMajority && 2*count > len(f.children)
}

// flowHeap implements heap.Interface.
type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].finishTag < h[j].finishTag }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(element any) {
	f := element.(*flow)
	f.heapIndex, *h = len(*h), append(*h, f)
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}

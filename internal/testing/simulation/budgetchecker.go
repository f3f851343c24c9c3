package simulation

import (
	"cmp"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	propertyBudget property = "request budget"

	budgetWindow = 5 * time.Second
	// faultBudgetFactor is how far a fault may raise the request rates above the budget.
	faultBudgetFactor = 1.5
	// getBudgetFactor is the GET budget relative to the PUT budget.
	getBudgetFactor = 4
	// probeRequestRate is the PUTs and GETs a second with which one replica tests a log store:
	// one of each in every 200 ms, and a PUT in every 100 ms while a write is late.
	probeRequestRate = 20
)

// budgetChecker bounds the requests for log objects in every budgetWindow.
type budgetChecker struct {
	puts, gets, probes requestWindow
	// readKeys exempts a replica's first GET of each position, since replay is as fast as the store allows.
	readKeys map[readKey]bool
}

type readKey struct {
	reader *generation
	key    string
}

type requestWindow struct {
	requests []windowRequest
	// senderCounts holds the number of requests of each replica that has any.
	senderCounts map[*generation]int
}

type windowRequest struct {
	sentAt time.Duration
	sender *generation
}

func newBudgetChecker() *budgetChecker {
	return &budgetChecker{
		puts: requestWindow{senderCounts: map[*generation]int{}}, gets: requestWindow{senderCounts: map[*generation]int{}},
		readKeys: map[readKey]bool{}, probes: requestWindow{senderCounts: map[*generation]int{}},
	}
}

func (c *budgetChecker) observeRequest(p *process, operation simstore.Operation, key string) {
	if !strings.HasPrefix(key, logformat.KeyPrefix) || p.generation == nil {
		return
	}
	w := p.simulatedCluster
	if _, isEntry := logformat.ParseKey(key); !isEntry {
		c.observeProbe(p, operation)
		return
	}
	window, rate := &c.puts, cmp.Or(w.scenario.Tuning.PutBudget, log.DefaultPutBudget)
	switch read := (readKey{p.generation, key}); {
	case operation == simstore.OperationCreate:
	case operation != simstore.OperationGet:
		return
	case !c.readKeys[read]:
		c.readKeys[read] = true
		return
	default:
		window, rate = &c.gets, getBudgetFactor*rate
	}
	window.addRequest(windowRequest{w.Now(), p.generation})
	// Each replica starts with a full token bucket.
	limit := int(faultBudgetFactor*float64(rate)*budgetWindow.Seconds()) + pacing.BurstCount*len(window.senderCounts)
	if len(window.requests) > limit {
		w.failf(propertyBudget, "%d requests of kind %v in %v, above the limit of %d", len(window.requests), operation, budgetWindow, limit)
	}
}

func (c *budgetChecker) observeProbe(p *process, operation simstore.Operation) {
	if operation != simstore.OperationCreate && operation != simstore.OperationGet {
		return
	}
	w := p.simulatedCluster
	c.probes.addRequest(windowRequest{w.Now(), p.generation})
	if count, limit := c.probes.senderCounts[p.generation], int(faultBudgetFactor*probeRequestRate*budgetWindow.Seconds()); count > limit {
		w.failf(propertyBudget, "%s sent %d requests for probes in %v, above the limit of %d", p.name, count, budgetWindow, limit)
	}
}

func (w *requestWindow) addRequest(request windowRequest) {
	w.requests = append(w.requests, request)
	w.senderCounts[request.sender]++
	for ; w.requests[0].sentAt <= request.sentAt-budgetWindow; w.requests = w.requests[1:] {
		sender := w.requests[0].sender
		if w.senderCounts[sender]--; w.senderCounts[sender] == 0 {
			delete(w.senderCounts, sender)
		}
	}
}

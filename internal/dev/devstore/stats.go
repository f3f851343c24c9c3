package devstore

import (
	"maps"
	"sync"
)

// Stats holds counters since the server started, and the current usage.
type Stats struct {
	// Requests counts by operation (get, put, create, list, delete) and then
	// by outcome: an HTTP status, "timeout" or "reset".
	Requests map[string]map[string]int64 `json:"requests"`
	// ReceivedBytes counts request bodies, and SentBytes object bodies.
	ReceivedBytes int64 `json:"received_bytes"`
	SentBytes     int64 `json:"sent_bytes"`
	StoredObjects int64 `json:"stored_objects"`
	StoredBytes   int64 `json:"stored_bytes"`
}

// CountRequests sums all outcomes of the operations.
func (s Stats) CountRequests(operations ...string) (count int64) {
	for _, operation := range operations {
		for _, outcomeCount := range s.Requests[operation] {
			count += outcomeCount
		}
	}
	return count
}

type counters struct {
	mutex sync.Mutex
	stats Stats
}

func (c *counters) record(request storeRequest, outcome string, sentBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	operation := string(request.operation)
	if c.stats.Requests[operation] == nil {
		c.stats.Requests[operation] = map[string]int64{}
	}
	c.stats.Requests[operation][outcome]++
	c.stats.ReceivedBytes += max(request.ContentLength, 0)
	c.stats.SentBytes += sentBytes
}

func (c *counters) copyStats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.stats
	stats.Requests = map[string]map[string]int64{}
	for operation, outcomes := range c.stats.Requests {
		stats.Requests[operation] = maps.Clone(outcomes)
	}
	return stats
}

// GetStats returns the current counters.
func (s *Server) GetStats() Stats {
	stats := s.counters.copyStats()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, bucket := range s.buckets {
		objectCount, byteCount := bucket.getUsage()
		stats.StoredObjects += objectCount
		stats.StoredBytes += byteCount
	}
	return stats
}

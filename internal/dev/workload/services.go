package workload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// ServiceOptions configures ScenarioServices, in which ClientCount counts the services.
type ServiceOptions struct {
	// StartSpread is the time over which the services start; 0 starts all at once.
	StartSpread time.Duration
	// EndpointCount limits the endpoints, and so the connections, of one service; 0 selects all.
	EndpointCount int
	// DialTimeout, KeepAliveTime and KeepAliveTimeout are those of clientv3.Config.
	DialTimeout      time.Duration
	KeepAliveTime    time.Duration
	KeepAliveTimeout time.Duration
}

// ServiceFigures is the outcome of ScenarioServices.
type ServiceFigures struct {
	Count           int `json:"count"`
	RegisteredCount int `json:"registered"`
	// LastRegistration is the offset at which the last of those first registered.
	LastRegistration float64 `json:"last_registration_seconds"`
	LostLeaseCount   uint64  `json:"lost_leases"`
	// RefusalCount counts "too many requests" for any call of a client that had logged in.
	RefusalCount uint64 `json:"refusals"`
}

func (f *ServiceFigures) merge(other ServiceFigures) {
	f.Count += other.Count
	f.RegisteredCount += other.RegisteredCount
	f.LastRegistration = max(f.LastRegistration, other.LastRegistration)
	f.LostLeaseCount += other.LostLeaseCount
	f.RefusalCount += other.RefusalCount
}

func (f *ServiceFigures) String() string {
	return fmt.Sprintf("services: %d of %d registered, the last after %.1f s; %d lost leases; %d refusals of logged-in clients",
		f.RegisteredCount, f.Count, f.LastRegistration, f.LostLeaseCount, f.RefusalCount)
}

// fleet is the services of one shard.
type fleet struct {
	cohort           *cohort
	serviceCount     int
	registeredCount  atomic.Int64
	lastRegistration watermark // an offset in nanoseconds
	lostLeaseCount   atomic.Uint64
	refusalCount     atomic.Uint64
}

func (f *fleet) getFigures() *ServiceFigures {
	return &ServiceFigures{
		Count: f.serviceCount, RegisteredCount: int(f.registeredCount.Load()), LastRegistration: time.Duration(f.lastRegistration.Load()).Seconds(),
		LostLeaseCount: f.lostLeaseCount.Load(), RefusalCount: f.refusalCount.Load(),
	}
}

// NewServicesConfig returns 4,000 services with leases of 15 s that start at once.
func NewServicesConfig() Config {
	config := NewReferenceConfig()
	config.Scenario, config.Prefix = ScenarioServices, "/bench-services/"
	config.WriteRate, config.ReadRate, config.LockShare = 400, 400, 0
	config.WatchCount, config.LeaseCount, config.CheckHashes, config.WarmUp = 0, 0, false, 0
	config.Services = ServiceOptions{DialTimeout: 5 * time.Second, KeepAliveTimeout: 3 * time.Second}
	return config
}

func (r *run) createFleet() {
	r.fleet = &fleet{cohort: newCohort(string(ScenarioServices), &r.clock, r.config.Duration), serviceCount: r.config.getShardPortion(r.config.ClientCount)}
	r.cohorts = append(r.cohorts, r.fleet.cohort)
	r.printProgress("setup: %d services; seed %d", r.fleet.serviceCount, r.config.Seed)
}

func (r *run) runServices(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var services sync.WaitGroup
	for index := r.config.ShardIndex; index < r.config.ClientCount; index += r.config.ShardCount {
		s := &service{run: r, index: index, key: fmt.Sprintf("%s%x/%d", r.config.Prefix, r.writerID, index), random: splitRandom(r.random)}
		startOffset := r.config.Services.StartSpread / time.Duration(r.config.ClientCount) * time.Duration(index)
		services.Go(func() {
			if r.sleepUntil(ctx, startOffset) {
				s.serve(ctx, r.getMeasurementStart()+startOffset)
			}
		})
	}
	r.sleepUntil(ctx, r.config.Duration)
	cancel()
	services.Wait()
}

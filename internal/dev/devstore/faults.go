package devstore

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/dev/latency"
)

// Placement says where a request's latency falls relative to its effect.
type Placement string

// The placements. PlacementSplit, the default, puts the effect at a uniformly
// random moment of the request.
const (
	PlacementSplit  Placement = "split"
	PlacementBefore Placement = "before"
	PlacementAfter  Placement = "after"
)

// Failure is how a request fails, as its client sees it.
type Failure string

// The failures.
const (
	// FailureTimeout sends no response.
	FailureTimeout Failure = "timeout"
	// FailureReset closes the connection.
	FailureReset Failure = "reset"
	// FailureError responds with status 500.
	FailureError Failure = "error"
)

// UnknownOutcome is a way to hide from a client whether its mutation took effect.
type UnknownOutcome string

// A mutation that fails "before" the commit has no effect; one that fails
// "after" has. A late one is reset and takes effect up to Faults.MaxLateDelay later.
const (
	TimeoutBeforeCommit UnknownOutcome = "timeout-before"
	TimeoutAfterCommit  UnknownOutcome = "timeout-after"
	ResetBeforeCommit   UnknownOutcome = "reset-before"
	ResetAfterCommit    UnknownOutcome = "reset-after"
	ErrorBeforeCommit   UnknownOutcome = "error-before"
	ErrorAfterCommit    UnknownOutcome = "error-after"
	LateCommit          UnknownOutcome = "late"
)

// UnknownOutcomes lists every UnknownOutcome.
var UnknownOutcomes = []UnknownOutcome{
	TimeoutBeforeCommit, TimeoutAfterCommit, ResetBeforeCommit, ResetAfterCommit, ErrorBeforeCommit, ErrorAfterCommit, LateCommit,
}

const (
	// AllClients is the key of Faults.Outages that matches every access key.
	AllClients = "*"
	// DefaultMaxLateDelay applies when Faults.MaxLateDelay is 0.
	DefaultMaxLateDelay = 5 * time.Second
)

// Faults configures injection. The zero value injects nothing.
type Faults struct {
	// Preset, if set, replaces Latency and Placement.
	Preset    latency.Preset       `json:"preset,omitempty"`
	Latency   latency.Distribution `json:"latency"`
	Placement Placement            `json:"latency_placement,omitempty"`
	// UnknownRate is the probability that a PUT or DELETE has an unknown
	// outcome, drawn evenly from UnknownOutcomes (empty: from all).
	UnknownRate     float64          `json:"unknown_rate"`
	UnknownOutcomes []UnknownOutcome `json:"unknown_outcomes,omitempty"`
	MaxLateDelay    time.Duration    `json:"max_late_delay_ns,omitempty"`
	// IgnoresCreateOnly lets a create-only PUT overwrite an object, as Ceph 16 does in a versioned bucket.
	IgnoresCreateOnly bool `json:"ignore_create_only,omitempty"`
	// IgnoresKeyRateLimit lifts the limit of GCS's dialect of one change a second for each object.
	IgnoresKeyRateLimit bool `json:"ignore_key_rate_limit,omitempty"`
	// WriteOutages is Outages for PUT and DELETE requests alone.
	WriteOutages map[string]Failure `json:"write_outages,omitempty"`
	// ConflictRate is the probability of status 409 for a create-only PUT.
	ConflictRate float64 `json:"conflict_rate"`
	// ThrottleRate is the probability of status 503 for any request.
	ThrottleRate float64 `json:"throttle_rate"`
	// DeleteFailureRate is the probability that one key of a batch of deletions fails.
	DeleteFailureRate float64 `json:"delete_failure_rate,omitempty"`
	// MaxBodyBytes, unless 0, is the size above which a request gets status 413.
	MaxBodyBytes int64 `json:"max_body_bytes,omitempty"`
	// QuotaBytes, unless 0, refuses a write if its body and the bucket's objects together exceed it.
	QuotaBytes int64 `json:"quota_bytes,omitempty"`
	// DateOffset shifts the Date of responses, and the modification time of new objects.
	DateOffset time.Duration `json:"date_offset_ns,omitempty"`
	// BucketSettings holds documents that have no effect: S3's "lifecycle" and "versioning", GCS's "bucket" and
	// "storageLayout", Azure's "service", and the header lines of Azure's "account" and "container".
	BucketSettings map[string]string `json:"bucket_settings,omitempty"`
	// Outages fails all requests of an access key, including those in flight.
	Outages map[string]Failure `json:"outages,omitempty"`
	// SessionLifetime, unless 0, replaces the 5 minutes of a directory bucket's sessions.
	SessionLifetime time.Duration `json:"session_lifetime_ns,omitempty"`
	// Buckets replaces all of these settings for the buckets that it names.
	Buckets map[string]*Faults `json:"buckets,omitempty"`
}

// Validate reports the first invalid field.
func (f *Faults) Validate() error {
	if err := f.Preset.Validate(); err != nil {
		return err
	}
	if !slices.Contains([]Placement{"", PlacementSplit, PlacementBefore, PlacementAfter}, f.Placement) {
		return fmt.Errorf("latency placement %q must be split, before or after", f.Placement)
	}
	for name, rate := range map[string]float64{"unknown": f.UnknownRate, "conflict": f.ConflictRate, "throttle": f.ThrottleRate, "delete failure": f.DeleteFailureRate} {
		if isProbability := rate >= 0 && rate <= 1; !isProbability {
			return fmt.Errorf("%s rate %v must be from 0 to 1", name, rate)
		}
	}
	for _, outcome := range f.UnknownOutcomes {
		if !slices.Contains(UnknownOutcomes, outcome) {
			return fmt.Errorf("unknown outcome %q must be one of %v", outcome, UnknownOutcomes)
		}
	}
	if f.MaxBodyBytes < 0 || f.QuotaBytes < 0 {
		return fmt.Errorf("maximum body size %d and quota %d must not be negative", f.MaxBodyBytes, f.QuotaBytes)
	}
	if f.MaxLateDelay < 0 || f.SessionLifetime < 0 {
		return fmt.Errorf("maximum late delay %s and session lifetime %s must not be negative", f.MaxLateDelay, f.SessionLifetime)
	}
	for name, faults := range f.Buckets {
		if faults == nil || len(faults.Buckets) > 0 {
			return fmt.Errorf("faults of bucket %q must be an object without buckets", name)
		} else if err := faults.Validate(); err != nil {
			return fmt.Errorf("bucket %q: %w", name, err)
		}
	}
	for _, outages := range []map[string]Failure{f.Outages, f.WriteOutages} {
		for accessKey, failure := range outages {
			if !slices.Contains([]Failure{FailureTimeout, FailureReset, FailureError}, failure) {
				return fmt.Errorf("outage %q of client %q must be timeout, reset or error", failure, accessKey)
			}
		}
	}
	return nil
}

func (f *Faults) isCreateOnly(request storeRequest) bool {
	return request.operation == operationCreate && !f.IgnoresCreateOnly
}

func (f *Faults) drawDeleteFailure() bool { return rand.Float64() < f.DeleteFailureRate }

// checkLimits takes the bucket of request, which may be nil.
func (f *Faults) checkLimits(bucket *bucket, request storeRequest) error {
	if f.MaxBodyBytes > 0 && request.ContentLength > f.MaxBodyBytes {
		return errTooLarge
	}
	if f.QuotaBytes > 0 && bucket != nil && request.operation.isMutation() && request.operation != operationDelete {
		if _, usedBytes := bucket.getUsage(); usedBytes+request.ContentLength > f.QuotaBytes {
			return errQuotaExceeded
		}
	}
	return nil
}

func (f *Faults) getOutage(request storeRequest) Failure {
	outage := cmp.Or(f.Outages[request.accessKey], f.Outages[AllClients])
	if request.operation.isMutation() {
		return cmp.Or(outage, f.WriteOutages[request.accessKey], f.WriteOutages[AllClients])
	}
	return outage
}

// plan is the sampled course of one request. Delays count from its arrival.
type plan struct {
	commitDelay   time.Duration
	responseDelay time.Duration
	isDiscarded   bool        // The request has no effect.
	failure       Failure     // Replaces the response.
	rejection     *storeError // Replaces the response.
}

// presetModel is a latency.Model for concurrent requests.
type presetModel struct {
	mutex     sync.Mutex
	model     latency.Model
	startTime time.Time
}

func (m *presetModel) samplePlan(preset latency.Preset, request storeRequest, isDiscarded bool, source rand.Source) plan {
	key := request.URL.Path
	if isDiscarded {
		key = "" // It never reaches its key.
	}
	kind := map[operation]latency.RequestKind{operationPut: latency.Overwrite, operationCreate: latency.Create}[request.operation]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startTime = cmp.Or(m.startTime, time.Now())
	delay, rejection := m.model.SampleRequest(preset, kind, key, time.Since(m.startTime), source)
	return plan{
		commitDelay: delay, responseDelay: delay, isDiscarded: rejection != 0,
		rejection: map[latency.Rejection]*storeError{latency.Conflict: errConflict, latency.TooManyRequests: errKeyRateLimit}[rejection],
	}
}

func (f *Faults) sampleDelays(source rand.Source) plan {
	sampled := plan{responseDelay: f.Latency.Sample(source)}
	switch f.Placement {
	case PlacementBefore:
		sampled.commitDelay = sampled.responseDelay
	case PlacementAfter:
	default:
		sampled.commitDelay = time.Duration(rand.New(source).Float64() * float64(sampled.responseDelay))
	}
	return sampled
}

// samplePlan adds the delays to a request's failure.
func (f *Faults) samplePlan(request storeRequest, model *presetModel, source rand.Source) plan {
	sampled := f.sampleFailure(request.operation, source)
	delays := f.sampleDelays(source)
	if f.Preset != "" {
		delays = model.samplePlan(f.Preset, request, sampled.isDiscarded, source)
	}
	if sampled.responseDelay = delays.responseDelay; sampled.commitDelay > 0 {
		sampled.commitDelay += delays.responseDelay
	} else {
		sampled.commitDelay = delays.commitDelay
	}
	sampled.isDiscarded, sampled.rejection = sampled.isDiscarded || delays.isDiscarded, cmp.Or(sampled.rejection, delays.rejection)
	return sampled
}

// sampleFailure has no delay, except for that of a late commit after the response.
func (f *Faults) sampleFailure(operation operation, source rand.Source) (sampled plan) {
	switch random := rand.New(source); {
	case random.Float64() < f.ThrottleRate:
		sampled.isDiscarded, sampled.rejection = true, errSlowDown
	case operation == operationCreate && random.Float64() < f.ConflictRate:
		sampled.isDiscarded, sampled.rejection = true, errConflict
	case operation.isMutation() && random.Float64() < f.UnknownRate:
		outcomes := f.UnknownOutcomes
		if len(outcomes) == 0 {
			outcomes = UnknownOutcomes
		}
		outcome := outcomes[random.IntN(len(outcomes))]
		sampled.failure, sampled.isDiscarded = outcome.getFailure()
		if outcome == LateCommit {
			maxDelay := cmp.Or(f.MaxLateDelay, DefaultMaxLateDelay)
			sampled.commitDelay = maxDelay - time.Duration(random.Int64N(int64(maxDelay))*9/10)
		}
	}
	return sampled
}

func (o UnknownOutcome) getFailure() (failure Failure, isDiscarded bool) {
	switch o {
	case TimeoutBeforeCommit, TimeoutAfterCommit:
		return FailureTimeout, o == TimeoutBeforeCommit
	case ErrorBeforeCommit, ErrorAfterCommit:
		return FailureError, o == ErrorBeforeCommit
	default:
		return FailureReset, o == ResetBeforeCommit
	}
}

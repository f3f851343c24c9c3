// Package storecheck tests whether an object store is safe for a cluster, and measures how fast it is.
package storecheck

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

const cleanUpTimeout = time.Minute

const zonalNote = "the bucket lies in one zone, so it needs a second --log-store in another zone; " +
	"a write then takes one PUT in each, and the estimates are those of this bucket alone, without the charge for each GiB"

// racerCounts are the numbers of simultaneous create-only PUTs of one key that are measured.
var racerCounts = []int{1, 2, 3, 5}

// Options configures Run.
type Options struct {
	// RoundCount keys are written with each number of racers.
	RoundCount int
	Prices     pricing.Prices
	Durability cluster.DurabilityPolicy
	Logger     *slog.Logger
}

// Report is the result of Run.
type Report struct {
	IsSafe bool `json:"safe"`
	// Problems make the store unsafe. Notes do not.
	Problems []string `json:"problems"`
	Notes    []string `json:"notes"`
	// Get is the latency of a GET of a vacant key, which is what a default read waits for.
	Get       Latency    `json:"get,omitzero"`
	Races     []Race     `json:"races,omitempty"`
	Estimates []Estimate `json:"estimates,omitempty"`
}

// Run writes only below a random name among the self-test's keys, which a cluster
// under the same prefix ignores, and deletes them. An error means that it has no verdict.
func Run(ctx context.Context, store objectstore.Backend, options Options) (report Report, err error) {
	report = Report{Problems: []string{}, Notes: []string{}}
	options.Logger.Info("testing create-only PUTs and consistency")
	if err = selftest.RunOnBackend(ctx, store); err == nil {
		err = selftest.CheckLargestObject(ctx, store)
	}
	if err == nil {
		err = report.measureStore(ctx, store, options)
	}
	switch {
	case errors.Is(err, objectstore.ErrUnsupportedBucket):
		report.Problems = append(report.Problems, err.Error())
		return report, nil
	case errors.Is(err, selftest.ErrCreateOnlyViolated), errors.Is(err, selftest.ErrStaleRead), errors.Is(err, selftest.ErrWrongListing),
		errors.Is(err, selftest.ErrLargeObjectFailed):
		report.Problems = append(report.Problems, err.Error())
	case err != nil:
		return Report{}, err
	}
	findings, err := cluster.InspectBucket(ctx, store, options.Durability)
	if err != nil {
		return Report{}, err
	}
	if report.addFindings(findings); store.Capabilities().Zone != "" {
		report.Notes = append(report.Notes, zonalNote)
	}
	report.IsSafe = len(report.Problems) == 0
	return report, nil
}

func (r *Report) measureStore(ctx context.Context, store objectstore.Store, options Options) (err error) {
	s := &scratchArea{store: store, prefix: objectstore.FormatSelfTestKey(rand.Text() + "/")}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
		defer cancel()
		if deleteErr := s.deleteKeys(ctx); deleteErr != nil {
			err = errors.Join(err, fmt.Errorf("delete the objects under %s: %w", s.prefix, deleteErr))
		}
	}()
	var getLatencies []time.Duration
	for _, racerCount := range racerCounts {
		options.Logger.Info("measuring races", "racers", racerCount, "keys", options.RoundCount)
		rounds, err := s.runRounds(ctx, racerCount, options.RoundCount)
		if err != nil {
			return err
		}
		race, err := summarizeRounds(racerCount, rounds)
		if err != nil {
			return err
		}
		r.Races = append(r.Races, race)
		for _, round := range rounds {
			getLatencies = append(getLatencies, round.getLatency)
		}
	}
	r.Get, r.Estimates = summarizeLatencies(getLatencies), estimateWrites(r.Races, options.Prices)
	return s.checkListing(ctx)
}

func (r *Report) addFindings(findings cluster.BucketFindings) {
	for _, err := range findings.Problems {
		r.Problems = append(r.Problems, err.Error())
	}
	for _, err := range findings.CheckErrors {
		r.Notes = append(r.Notes, err.Error())
	}
	r.Notes = append(r.Notes, findings.Advice...)
}

package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

const (
	prefixWatchShare = 0.2
	// watchRateSigma spreads event rates, so that a few watches are busy and most are quiet.
	watchRateSigma = 1.5
	// These fractions of transactions and deletes change a key under the reference load.
	casChangeShare    = 0.7
	deleteChangeShare = 0.75
)

// getFanOut returns the events per changed key that produce the event rate.
func (c *Config) getFanOut() float64 {
	changeRate := c.WriteRate * (1 - c.LockShare - c.CASShare*(1-casChangeShare) - c.DeleteShare*(1-deleteChangeShare))
	if changeRate <= 0 {
		return 0
	}
	return c.EventRate / changeRate
}

// planWatches returns count groups whose write probabilities sum to about
// fanOut. Single keys get half of that and prefixes the rest. Each choice aims
// at the remaining sum divided by the remaining count, which corrects earlier errors.
func planWatches(random *rand.Rand, ranks zipf, count int, fanOut float64) []keyGroup {
	groups := make([]keyGroup, 0, count)
	planned := 0.0
	extendPlan := func(count int, sum float64, chooseGroup func(*rand.Rand, zipf, float64) keyGroup) {
		for len(groups) < count {
			mean := max(sum-planned, 1e-12) / float64(count-len(groups))
			group := chooseGroup(random, ranks, mean)
			planned += ranks.getProbability(group)
			groups = append(groups, group)
		}
	}
	extendPlan(int(float64(count)*(1-prefixWatchShare)), fanOut/2, chooseKey)
	extendPlan(count, fanOut, choosePrefix)
	return groups
}

func chooseKey(random *rand.Rand, ranks zipf, meanProbability float64) keyGroup {
	probability := meanProbability * drawLognormal(random, watchRateSigma)
	rank := sort.Search(ranks.count, func(rank int) bool {
		return ranks.getProbability(keyGroup{uint32(rank), keyDigitCount}) <= probability
	})
	if rank == 0 || rank == ranks.count { // No key has that probability.
		rank = random.IntN(ranks.count)
	}
	return keyGroup{uint32(rank), keyDigitCount}
}

// choosePrefix picks between the two nearest prefix lengths so that the mean is meanProbability.
func choosePrefix(random *rand.Rand, ranks zipf, meanProbability float64) keyGroup {
	digitCount := min(max(int(-math.Log2(meanProbability)/4), 0), keyDigitCount-2)
	if random.Float64() > (16*meanProbability*float64(getStride(digitCount))-1)/15 {
		digitCount++
	}
	return newKeyGroup(uint32(random.IntN(ranks.count)), digitCount)
}

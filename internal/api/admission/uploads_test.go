package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testUploadBytes = minUploadWindow / 2

// uploadFixture has links that are congested while isCongested is set, and a log without room.
type uploadFixture struct {
	*Uploads
	isCongested bool
	link        ClientLink
	// releases belong to the admitted uploads.
	releases     []func(isUsed bool)
	refusedCount int
}

func newUploadFixture(t *testing.T) *uploadFixture {
	f := new(uploadFixture)
	f.Uploads = NewUploads(newController(Config{
		GetIntakeLevel:    func() (waitingBytes, batchBytes int64) { return 2, 1 },
		AreLinksCongested: func() bool { return f.isCongested },
	}, time.Now()))
	f.controller.Enqueue(t.Context(), Caller{}, Demand{LogSpace: testUploadBytes}, func(error) {})
	return f
}

func (f *uploadFixture) offerUploads(t *testing.T, count int) {
	for range count {
		f.Admit(t.Context(), Caller{}, testUploadBytes, f.link, func(release func(bool), err error) {
			if err == nil {
				f.releases = append(f.releases, release)
			} else {
				require.ErrorIs(t, err, ErrOverloaded)
				f.refusedCount++
			}
		})
	}
}

// releaseAll returns the number of uploads that are admitted in their place.
func (f *uploadFixture) releaseAll(isUsed bool) int {
	for _, release := range f.releases {
		release(isUsed)
	}
	f.releases = nil
	f.dispatch(time.Now())
	return len(f.releases)
}

func TestUploadsAreLimitedOnlyAfterLargeWritesWaitForCongestedLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newUploadFixture(t)
		require.True(t, f.ObserveWrite(testUploadBytes))
		require.False(t, f.IsLimited(), "the links have room")
		f.isCongested = true
		f.ObserveWrite(smallUploadBytes)
		require.False(t, f.IsLimited(), "the write is small")
		f.ObserveWrite(testUploadBytes)
		require.True(t, f.IsLimited())
		time.Sleep(uploadLimitPeriod)
		require.False(t, f.IsLimited())
	})
}

func TestUploadWindowGrowsOnlyWithUsedUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newUploadFixture(t)
		f.offerUploads(t, 1000)
		require.Len(t, f.releases, 2)
		for range 10 {
			require.Equal(t, 2, f.releaseAll(false))
		}
		for _, expected := range []int{2, 4, 8, 16} {
			require.Equal(t, expected, f.releaseAll(true))
		}
		time.Sleep(10 * uploadHoldTime)
		require.Equal(t, 2, f.releaseAll(false))
	})
}

func TestUploadWaitsLongerForItsOwnBacklogThanForCongestedLinks(t *testing.T) {
	for isLimited, maxWait := range map[bool]time.Duration{true: maxCongestedWait, false: maxHeavyWait} {
		synctest.Test(t, func(t *testing.T) {
			f := newUploadFixture(t)
			f.isCongested = isLimited
			f.ObserveWrite(testUploadBytes)
			f.offerUploads(t, 3)
			time.Sleep(maxWait)
			require.True(t, f.dispatch(time.Now()))
			time.Sleep(sweepInterval)
			require.False(t, f.dispatch(time.Now()))
			require.Equal(t, 1, f.refusedCount)
		})
	}
}

func TestSmallUploadPassesTheLargeOnesOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newUploadFixture(t)
		f.offerUploads(t, 100)
		isAdmitted := false
		f.Admit(t.Context(), Caller{}, testUploadBytes/5, f.link, func(_ func(bool), err error) { isAdmitted = err == nil })
		f.releaseAll(false)
		require.True(t, isAdmitted)
	})
}

func TestBacklogOfOneConnectionDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newUploadFixture(t)
		f.offerUploads(t, 100)
		isAdmitted := false
		f.Admit(t.Context(), Caller{Connection: "other"}, testUploadBytes, f.link, func(release func(bool), err error) {
			isAdmitted = err == nil
			release(true)
		})
		require.True(t, isAdmitted)
		f.dispatch(time.Now())
		require.Len(t, f.backlogged, 1, "an idle connection keeps no gate")
	})
}

func TestUploadWindowKeepsTheRateOfADistantClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadsPerSecond = 50
		f := newUploadFixture(t)
		f.link = ClientLink{RoundTrip: 700 * time.Millisecond, BytesPerSecond: uploadsPerSecond * testUploadBytes}
		for range 10 {
			f.offerUploads(t, uploadsPerSecond)
			require.GreaterOrEqual(t, float64(len(f.releases)), uploadsPerSecond*f.link.RoundTrip.Seconds())
			time.Sleep(f.link.RoundTrip)
			f.dispatch(time.Now())
			f.releaseAll(true)
		}
	})
}

func TestUploadsBesideRenewalsArriveBeforeTheNextRound(t *testing.T) {
	for _, hasRenewals := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newUploadFixture(t)
			f.link = ClientLink{BytesPerSecond: 1000 * testUploadBytes, HasRenewals: hasRenewals}
			f.offerUploads(t, 10)
			time.Sleep(uploadHoldTime)
			f.offerUploads(t, 10)
			require.Equal(t, hasRenewals, len(f.releases) == 10)
			require.Equal(t, hasRenewals, f.releaseAll(true) == 10)
		})
	}
}

package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// restartWithStoreDate returns once the new server has seen that its clock agrees with the store's date.
func (f *fixture) restartWithStoreDate() {
	f.server.Stop(f.t.Context())
	f.server = testassert.RequireOK(f.listener.Serve(Generation{
		Backend: f.backend, Hub: f.backend.hub, ClusterID: testClusterID, MemberID: testMemberID,
		EstimateStoreTime: func() time.Time { return time.Now().Add(time.Duration(f.backend.dateOffset.Load())) },
	}))(f.t)
	f.t.Cleanup(func() { f.server.Stop(f.t.Context()) })
	waitUntil(f.t, func() bool { return f.server.clock.agreedAt.Load() != nil })
}

func (f accessFixture) changePassword(t *testing.T) {
	testassert.RequireOK(pb.NewAuthClient(f.dial()).UserChangePassword(t.Context(), &pb.AuthUserChangePasswordRequest{Name: "alice"}))(t)
}

func TestPasswordChangeEndsJWTAfterDateJumpsBack(t *testing.T) {
	f := startAccessFixture(t, command.FeatureBoundedApply) // alice has no credential date.
	f.applyAsRoot(newFeatureCommand(command.FeatureStrictApply))
	f.restartWithStoreDate()
	token := f.signJWT(jwt.MapClaims{"iat": time.Now().Unix()})
	f.lowerDate(-time.Hour)
	require.NoError(t, f.putWithToken(t, token))
	f.changePassword(t)
	requireAccessDenied(t, f.putWithToken(t, token))
}

func TestCorrectionOfADateJumpAdmitsOnlyNewJWTs(t *testing.T) {
	for _, correctedOffset := range []time.Duration{0, -time.Hour} {
		f := startAccessFixture(t, command.FeatureStrictApply)
		f.restartWithStoreDate()
		oldToken := f.signJWT(jwt.MapClaims{"iat": time.Now().Unix()})
		f.backend.dateOffset.Store(int64(time.Hour))
		f.changePassword(t)
		newToken := f.signJWT(jwt.MapClaims{"iat": time.Now().Add(time.Minute).Unix()})
		requireAccessDenied(t, f.putWithToken(t, newToken)) // The host's clock may be the wrong one.
		f.lowerDate(correctedOffset)
		requireAccessDenied(t, f.putWithToken(t, oldToken))
		assert.NoError(t, f.putWithToken(t, newToken))
	}
}

func TestHostClockIsTrustedAfterAJumpButNotAfterDrift(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var storeOffset time.Duration
		clock := hostClock{estimateStoreTime: func() time.Time { return time.Now().Add(storeOffset) }}
		isTrustedAt := func(offset time.Duration) bool {
			storeOffset = offset
			_, isTrusted := clock.readTime()
			return isTrusted
		}
		assert.False(t, isTrustedAt(time.Hour), "the clocks have never agreed")
		assert.True(t, isTrustedAt(time.Second))
		assert.True(t, isTrustedAt(time.Minute))
		time.Sleep(24 * time.Hour)
		assert.False(t, isTrustedAt(time.Minute))
		assert.True(t, isTrustedAt(-time.Hour))
	})
}

func TestHostClockThatNeverAgreedDatesCredentialsOnlyIfItIsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for storeOffset, expected := range map[time.Duration]int64{-time.Hour: time.Now().UnixMilli(), time.Hour: 0} {
			clock := hostClock{estimateStoreTime: func() time.Time { return time.Now().Add(storeOffset) }}
			assert.Equal(t, expected, clock.selectCredentialDate(), storeOffset)
		}
	})
}

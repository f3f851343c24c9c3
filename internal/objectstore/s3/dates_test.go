package s3_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestSelfTestCorrectsDateOfGatewayButNotOfStore(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{0, time.Hour}, {time.Hour, time.Hour}, {0, -time.Hour}, {-time.Hour, -time.Hour}} {
		storeOffset, gatewayOffset := offsets[0], offsets[1]
		server := teststore.Start(t, teststore.Devstore)
		server.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = storeOffset })
		gateway := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(server.Endpoint))(t))
		gateway.ModifyResponse = func(response *http.Response) error {
			response.Header.Set("Date", time.Now().Add(gatewayOffset).UTC().Format(http.TimeFormat))
			return nil
		}
		store := openStoreWithHandler(t, gateway.ServeHTTP)
		require.NoError(t, selftest.Run(t.Context(), store))
		for range 20 {
			require.NoError(t, store.Put(t.Context(), "key", nil))
		}
		assert.WithinDuration(t, time.Now().Add(storeOffset), store.EstimateTime(), time.Minute)
		assert.InDelta(t, storeOffset, store.GetDateLead(), float64(time.Minute))
	}
}

package storehttp

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// delayedResponder delivers each response some time after it has dated it.
type delayedResponder struct{ delay time.Duration }

func (r *delayedResponder) Do(*http.Request) (*http.Response, error) {
	defer time.Sleep(r.delay)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Header: http.Header{"Date": {time.Now().UTC().Format(http.TimeFormat)}}}, nil
}

func TestResponsesThatSpanAPauseDoNotMoveTheClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		responder := new(delayedResponder)
		client := NewClient(func(func(*http.Transport)) Doer { return responder }, func(*http.Response) bool { return true })
		for _, responder.delay = range []time.Duration{0, 3 * time.Second} {
			var requests sync.WaitGroup
			for range 20 { // More than the clock keeps.
				requests.Go(func() {
					if response, err := client.Do(new(http.Request)); assert.NoError(t, err) {
						response.Body.Close()
					}
				})
			}
			requests.Wait()
			assert.WithinDuration(t, time.Now(), client.Clock().EstimateTime(), time.Second)
		}
	})
}

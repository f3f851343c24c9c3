package api

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWaitingScrapesShareOneResponseThatIsNewerThanTheirRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scrapeCount atomic.Int64
		proceed := make(chan struct{})
		handler := shareScrapes(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			number := scrapeCount.Add(1)
			<-proceed
			writer.Header().Set("Content-Encoding", request.Header.Get("Accept-Encoding"))
			_, _ = writer.Write(strconv.AppendInt(nil, number, 10))
		}))
		scrape := func(encoding string) *httptest.ResponseRecorder {
			response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/metrics", nil)
			request.Header.Set("Accept-Encoding", encoding)
			handler.ServeHTTP(response, request)
			return response
		}
		var scrapes sync.WaitGroup
		scrapes.Go(func() { assert.Equal(t, "1", scrape("").Body.String()) })
		synctest.Wait()
		for range 100 {
			scrapes.Go(func() { assert.Equal(t, "2", scrape("").Body.String()) })
		}
		synctest.Wait()
		scrapes.Go(func() { assert.Equal(t, "gzip", scrape("br, gzip").Header().Get("Content-Encoding")) })
		synctest.Wait()
		close(proceed)
		scrapes.Wait()
		require.EqualValues(t, 3, scrapeCount.Load())
	})
}

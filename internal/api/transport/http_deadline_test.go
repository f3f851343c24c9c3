package transport

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestExpiredWriteDeadlineResetsHTTPStream(t *testing.T) {
	f := startFixture(t, func(config *Config) {
		config.HTTPHandler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, err := io.WriteString(writer, `{"result":`)
			assert.NoError(t, err)
			assert.NoError(t, http.NewResponseController(writer).SetWriteDeadline(time.Now()))
		})
	})
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("http://" + f.address)
	if err == nil {
		defer response.Body.Close()
		_, err = io.ReadAll(response.Body)
	}
	require.ErrorContains(t, err, "CANCEL")
}

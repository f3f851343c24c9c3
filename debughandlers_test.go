package tailrace_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestImportRegistersNoDefaultHandler(t *testing.T) {
	for _, path := range []string{"/debug/pprof/", "/debug/vars"} {
		_, pattern := http.DefaultServeMux.Handler(httptest.NewRequest(http.MethodGet, path, nil))
		assert.Empty(knownbug.ExpectFailure(t, "19.4"), pattern)
	}
}

package storetest

import (
	"crypto/md5"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

func getCopyError(_ []byte, err error) error { return err }

func (s Subject) checkCopy(t require.TestingT) {
	const sourceKey, targetKey = "a+b=c@d/source", "e+f/target" // The source needs escaping in a header.
	body := generateBody(100_000)
	require.NoError(t, s.Put(s.Context, sourceKey, body))
	if !s.Capabilities.HasCopy {
		require.ErrorIs(t, getCopyError(s.Copy(s.Context, sourceKey, targetKey, nil)), objectstore.ErrCopyUnsupported)
		s.requireVacant(t, targetKey)
		return
	}
	require.ErrorIs(t, getCopyError(s.Copy(s.Context, "vacant", targetKey, nil)), objectstore.ErrNotFound)
	s.requireVacant(t, targetKey)

	expectedDigest := md5.Sum(body)
	digest, err := s.Copy(s.Context, sourceKey, targetKey, expectedDigest[:])
	require.NoError(t, err)
	if len(digest) > 0 {
		require.Equal(t, expectedDigest[:], digest)
	}
	require.NoError(t, s.Put(s.Context, sourceKey, []byte("second")))
	s.requireBody(t, targetKey, body)

	require.NoError(t, getCopyError(s.Copy(s.Context, sourceKey, targetKey, nil)))
	require.NoError(t, s.Delete(s.Context, sourceKey))
	s.requireBody(t, targetKey, []byte("second"))
}

func (f backendFixture) checkMissingCopy(t *testing.T) {
	require.NoError(t, f.Put(t.Context(), "source", []byte("body")))
	assert.ErrorIs(t, getCopyError(f.Copy(t.Context(), "source", "target", nil)), objectstore.ErrCopyUnsupported)
}

// checkForeignCopyResponse requires that status 200 alone is not a finished copy.
func (f backendFixture) checkForeignCopyResponse(t *testing.T) {
	for _, body := range []string{"", "  \n", "<html>ok</html>", "<CopyObjectResult>", "\n <Error><Code>InternalError</Code></Error>"} {
		backend := f.openThroughGateway(t, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = io.WriteString(writer, body) })
		assertNoAnswer(t, getCopyError(backend.Copy(t.Context(), "source", "target", nil)), body)
	}
	backend := f.openThroughGateway(t, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusNotImplemented)
	})
	assert.ErrorIs(t, getCopyError(backend.Copy(t.Context(), "source", "target", nil)), objectstore.ErrCopyUnsupported)
}

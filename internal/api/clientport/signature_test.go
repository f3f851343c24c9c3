package clientport

import (
	"crypto"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowSigner is preempted in its first signature.
type slowSigner struct {
	crypto.Signer
	delay time.Duration
}

func (s *slowSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	time.Sleep(6*time.Millisecond + s.delay)
	s.delay = 0
	return nil, nil
}

func TestSignatureTimeOmitsAPreemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 6*time.Millisecond, measureSignatureTime(&slowSigner{delay: time.Second}))
	})
}

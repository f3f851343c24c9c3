package clientport

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"time"
)

// signatureSampleCount lets one sample pass without a preemption.
const signatureSampleCount = 5

// measureSignatureTime returns the time of one signature. It ranges from 30 µs for ECDSA to many milliseconds for RSA with 4,096 bits.
func measureSignatureTime(key crypto.PrivateKey) time.Duration {
	signer, isSigner := key.(crypto.Signer)
	if !isSigner {
		return 0
	}
	var digest [sha256.Size]byte
	shortest := time.Hour
	for range signatureSampleCount {
		start := time.Now()
		_, _ = signer.Sign(rand.Reader, digest[:], crypto.SHA256) // Ed25519 refuses a digest, and its signatures are cheap.
		shortest = min(shortest, time.Since(start))
	}
	return shortest
}

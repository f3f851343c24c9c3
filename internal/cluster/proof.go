package cluster

import "fmt"

// ProofPrefix holds the short-lived objects with which peers prove that they use the same live prefix.
const ProofPrefix = "proofs/"

// FormatProofKey returns the key of the challenge with the given random ID.
func FormatProofKey(challengeID uint64) string {
	return fmt.Sprintf("%s%016x", ProofPrefix, challengeID)
}

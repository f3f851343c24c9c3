// Package clustername defines the names by which clients recognize a cluster.
package clustername

import (
	"fmt"
	"regexp"
)

// namePattern admits only text that is safe in gRPC metadata.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

// Validate accepts the empty name, which is that of a cluster without one.
func Validate(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("--cluster-name must be at most 63 ASCII letters, digits, dots, hyphens and underscores, not %.80q", name)
	}
	return nil
}

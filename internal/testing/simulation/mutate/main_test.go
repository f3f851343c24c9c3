package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A refactoring that changes a quoted line fails here, and not only in the full run.
func TestSubstitutionsMatchTheSource(t *testing.T) {
	t.Chdir("../../../..")
	for _, injected := range bugs {
		_, err := writeOverlay(t.TempDir(), injected.substitutions)
		assert.NoError(t, err, injected.name)
	}
}

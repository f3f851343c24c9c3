package replay

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// Filter selects a part of the log, or of its effects.
type Filter struct {
	Keys keyrange.Range
	// Since is exclusive, and Until is inclusive. A zero Until selects the end of the log.
	Since, Until time.Time
	// User selects the commands of one user, unless it is empty.
	User string
}

package state

import "context"

// ScanTurns orders the slices of long reads. Without it they take turns by call, so a client gains from making many.
type ScanTurns interface {
	// StartScan waits until the read may examine keyCount more keys. FinishScan follows unless it fails.
	StartScan(keyCount int) error
	FinishScan()
}

type scanTurnsKey struct{}

// WithScanTurns returns a context whose long reads ask turns before each slice but the first.
func WithScanTurns(ctx context.Context, turns ScanTurns) context.Context {
	return context.WithValue(ctx, scanTurnsKey{}, turns)
}

// startTurn reports whether the read may go on.
func (p *readPacer) startTurn() bool {
	if turns, found := p.ctx.Value(scanTurnsKey{}).(ScanTurns); found {
		if p.err = turns.StartScan(sliceKeys); p.err == nil {
			p.turns = turns
		}
	}
	return p.err == nil
}

func (p *readPacer) finishTurn() {
	if p.turns != nil {
		p.turns.FinishScan()
		p.turns = nil
	}
}

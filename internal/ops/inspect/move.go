package inspect

import "fmt"

// MoveStatus describes the move away from a prefix.
type MoveStatus struct {
	TargetURL string `json:"target"`
	// SealPosition is 0 while the cluster still serves from this prefix.
	SealPosition uint64 `json:"seal_position"`
}

func (b *Bucket) describeMove() *MoveStatus {
	if b.Move.ID == 0 {
		return nil
	}
	return &MoveStatus{TargetURL: b.Move.TargetURL, SealPosition: b.SealPosition}
}

func (m MoveStatus) String() string {
	if m.SealPosition == 0 {
		return fmt.Sprintf("the log is about to be sealed for %q; if `tailrace move` was interrupted, repeat it", m.TargetURL)
	}
	return fmt.Sprintf("the log is sealed at position %d, and continues in %q", m.SealPosition, m.TargetURL)
}

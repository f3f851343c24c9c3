package log

import "cmp"

// GetIntakeLevel returns the size of the records that wait for a position, and how much of that one position can take.
// The latter follows what the links deliver.
func (l *Log) GetIntakeLevel() (waitingBytes, batchBytes int64) {
	l.intake.mutex.Lock()
	defer l.intake.mutex.Unlock()
	return int64(l.intake.bulk.byteCount + l.intake.excessBytes), int64(cmp.Or(l.intake.positionBytes, targetBatchBytes))
}

// HasBypassRoom reports whether a record of PriorityLimited would now bypass the window.
func (l *Log) HasBypassRoom() bool {
	l.intake.mutex.Lock()
	defer l.intake.mutex.Unlock()
	return l.intake.hasBypassRoom()
}

//go:build !linux

package transport

import "time"

// readSendState returns unknown, so a saturated link is neither detected nor paced.
func readSendState(int) sendState { return sendState{} }

// setAcknowledgementTimeout does nothing, because only Linux has TCP_USER_TIMEOUT.
func setAcknowledgementTimeout(int, time.Duration) {}

func delayAcknowledgement(int) {}

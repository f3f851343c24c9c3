package log

import "context"

// runConfirmation reads the retirement marker after the responses. No object is removed before its segment has one.
func (l *Log) runConfirmation(ctx context.Context, request confirmation) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var isRetired bool
	var err error
	if request.checksRetirement {
		isRetired, err = l.config.Pins.ConfirmRetirement(ctx, request.segment, l.config.SegmentSize)
	}
	if err == nil && request.identitySince != distantPast {
		err = l.config.WaitForIdentity(ctx, request.identitySince)
	}
	if err != nil {
		return
	}
	l.enqueueInput(func(p *protocol) {
		p.relay.observeIdentityCheck(request.identitySince)
		if isRetired {
			p.handlePinResult(request.segment, false)
		}
		for _, response := range request.responses {
			if s := p.slots[response.position]; s != nil && s.entry == nil && p.pins.isPinned(s.position) {
				response.accept(s)
			}
		}
	})
}

package objectstore

import "context"

// BodyPacer returns once the next byteCount bytes of a request's body may be sent, or with the error of ctx.
// It is called for each attempt, and possibly after the request has returned.
type BodyPacer func(ctx context.Context, byteCount int) error

type bodyPacerKey struct{}

// WithBodyPacer returns a context whose requests send their bodies at the pace of pacer. A Store may ignore it.
func WithBodyPacer(ctx context.Context, pacer BodyPacer) context.Context {
	return context.WithValue(ctx, bodyPacerKey{}, pacer)
}

// GetBodyPacer returns nil if ctx has none.
func GetBodyPacer(ctx context.Context) BodyPacer {
	pacer, _ := ctx.Value(bodyPacerKey{}).(BodyPacer)
	return pacer
}

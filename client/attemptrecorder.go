package client

import (
	"context"
	"slices"
	"sync"

	"github.com/google/uuid"
)

// attemptRecorder collects the request ID of the put of each attempt of a Campaign. It is a
// credentials.PerRPCCredentials, because no other call option runs below the interceptors that repeat a call.
type attemptRecorder struct {
	mutex sync.Mutex
	ids   []string
}

// GetRequestMetadata gives the attempt an ID, unless the interceptor of DialOptions has done so.
func (r *attemptRecorder) GetRequestMetadata(ctx context.Context, _ ...string) (added map[string]string, _ error) {
	_, id := getInheritedAttempts(ctx)
	if id == "" {
		id = uuid.Must(uuid.NewV7()).String()
		added = map[string]string{LockAttemptsKey: id}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.ids, id) {
		r.ids = append(r.ids, id)
	}
	return added, nil
}

func (*attemptRecorder) RequireTransportSecurity() bool { return false }

func (r *attemptRecorder) getIDs() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.ids)
}

package command

import "github.com/nilvane/tailrace/internal/base/codec"

// Annotations holds what only the proposer of a command knows. It is not part of the payload, so it may differ between attempts.
type Annotations struct {
	// Refusal, unless empty, is the message of a ResourceExhausted error. Apply records it under
	// the RequestID, which is required, unless that has a record. It never executes the command.
	Refusal string
	// ProxiedCaller, unless 0, separates the anonymous callers of a proxy in the limit on churn.
	ProxiedCaller uint64
	// HostDate, unless 0, is the time of the proposer's clock in Unix milliseconds. It accompanies Auth and the raise below FeatureAgeClock.
	HostDate int64
}

func (a *Annotations) encode(w *codec.Writer) {
	w.WriteString(a.Refusal)
	w.WriteUint(a.ProxiedCaller)
	w.WriteInt(a.HostDate)
}

func decodeAnnotations(r *codec.Reader) Annotations {
	return Annotations{Refusal: r.ReadString(), ProxiedCaller: r.ReadUint(), HostDate: r.ReadInt()}
}

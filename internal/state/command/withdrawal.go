package command

import "github.com/nilvane/tailrace/internal/base/codec"

// Withdrawal records that a Lock or Campaign call has failed. Each call puts
// its key once, so the version of the put names the call, and apply deletes the
// key once all its versions are withdrawn. Repeating a withdrawal changes nothing.
type Withdrawal struct {
	Key            []byte
	CreateRevision int64
	Version        int64
}

// PinnedVersion is the Version of no put. Once it is withdrawn, the withdrawn versions never equal the key's, so no Withdrawal deletes the key.
const PinnedVersion = 0

func (c *Withdrawal) encode(w *codec.Writer) {
	w.WriteBytes(c.Key)
	w.WriteInt(c.CreateRevision)
	w.WriteInt(c.Version)
}

func decodeWithdrawal(r *codec.Reader) *Withdrawal {
	return &Withdrawal{Key: r.ReadBytes(), CreateRevision: r.ReadInt(), Version: r.ReadInt()}
}

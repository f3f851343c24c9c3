package admission

import (
	"math"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// UserDemands holds the calls per second of users on one member, which are infinite while the user has to wait there.
type UserDemands map[string]float64

// Encode returns the message for the other members.
func (d UserDemands) Encode() []byte {
	var w codec.Writer
	for user, demand := range d {
		w.WriteString(user)
		w.WriteUint(uint64(math.Float32bits(float32(demand))))
	}
	return w
}

// DecodeUserDemands omits what it cannot decode, because the demands only tune a limit.
func DecodeUserDemands(message []byte) UserDemands {
	demands := UserDemands{}
	for r := codec.NewReader(message); r.HasMore(); {
		if user, demand := r.ReadString(), float64(math.Float32frombits(uint32(r.ReadUint()))); demand > 0 {
			demands[user] = demand
		}
	}
	return demands
}

package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/codec"
)

func TestCredentialDatesAreEncodedUnlessOmitted(t *testing.T) {
	buildState := func(date int64) (s *State) {
		s = NewState()
		for _, kind := range []OperationKind{UserAdd, UserChangePassword} {
			var err error
			s, _, err = s.ApplyToRecordsAt(&Operation{Kind: kind, User: "alice"}, date)
			require.NoError(t, err)
		}
		return s
	}
	encodeState := func(s *State) (w codec.Writer) {
		s.Encode(&w)
		return w
	}
	dated := buildState(100_000)
	decoded := DecodeState(codec.NewReader(encodeState(dated)))
	for issueSecond, isValid := range map[int64]bool{100: false, 101: true} {
		_, err := decoded.VerifyOutsideClaims(OutsideClaims{User: "alice", IssuedAt: time.Unix(issueSecond, 0)})
		require.Equal(t, isValid, err == nil, issueSecond)
	}
	require.Equal(t, encodeState(buildState(0)), encodeState(dated.OmitCredentialDates()))
}

package gateway

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRemoveSpaces(f *testing.F) {
	f.Add(`{"a b":"c, d", "e":["\" ", "\\", "\\\" , ", ""], "f":1}`)
	f.Add(`"unterminated \`)
	f.Fuzz(func(t *testing.T, text string) {
		actual := removeSpaces([]byte(text))
		// protojson writes no other white space.
		var expected bytes.Buffer
		if json.Compact(&expected, []byte(text)) == nil && !bytes.ContainsAny([]byte(text), "\t\r\n") {
			require.Equal(t, expected.String(), string(actual))
		}
	})
}

package transport

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
)

func decodeFields(table *headerTable, block []byte) (fields []hpack.HeaderField, isValid bool) {
	isValid = table.decodeBlock(block, func(field hpack.HeaderField) { fields = append(fields, field) })
	return fields, isValid
}

func TestHeaderTableFollowsAnEncoder(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), headerTable{maxBytes: headerTableBytes}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for range 20_000 {
		block.Reset()
		for random.IntN(200) < 2 {
			encoder.SetMaxDynamicTableSize(uint32(random.IntN(3) * random.IntN(headerTableBytes)))
		}
		var expected []hpack.HeaderField
		for range 1 + random.IntN(8) {
			field := staticTable[random.IntN(staticEntryCount)]
			if random.IntN(2) == 0 {
				field.Name = "name" + strconv.Itoa(random.IntN(20))
			}
			if random.IntN(4) > 0 {
				field.Value = strings.Repeat([]string{"a", "\xff", "7"}[random.IntN(3)], random.IntN(5000)>>random.IntN(40))
			}
			expected = append(expected, field)
			field.Sensitive = random.IntN(10) == 0
			require.NoError(t, encoder.WriteField(field))
		}
		actual, isValid := decodeFields(&table, block.Bytes())
		require.True(t, isValid)
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, table.usedBytes, table.maxBytes)
	}
}

func FuzzHeaderTableAgreesWithLibrary(f *testing.F) {
	f.Add([]byte("\x82\x41\x03abc"), []byte("\xbe\x40\x01a\x81\x1f\xbf"))
	f.Add([]byte("\x3f\xe1\x1f\x00\x01a\x01b"), []byte("\x80"))
	f.Add([]byte("\x3f\xe2\x1f"), []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		table, reference := headerTable{maxBytes: headerTableBytes}, hpack.NewDecoder(headerTableBytes, nil)
		for _, block := range [][]byte{first, second} {
			expected, err := reference.DecodeFull(block)
			actual, isValid := decodeFields(&table, block)
			if isValid != (err == nil) {
				// The library refuses a second size update and an integer of ten bytes, and accepts a late update of an empty table.
				hasSizeUpdate := bytes.ContainsFunc(block, func(value rune) bool { return value&0xe0 == 0x20 })
				require.True(t, hasSizeUpdate || isValid && strings.Contains(err.Error(), "varint"), "valid: %v; error of the library: %v", isValid, err)
			}
			if !isValid || err != nil {
				return
			}
			for index := range expected {
				expected[index].Sensitive = false
			}
			require.Equal(t, expected, actual)
		}
	})
}

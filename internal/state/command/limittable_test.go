package command_test

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestLimitsSurviveTheLogAndJSON(t *testing.T) {
	settings := command.DefaultSettings()
	settings.UserRates = command.NewLimitTable(map[string]int64{"a": 1, "b": 2}).Update(map[string]int64{"a": 0, "c=\n": 3})
	settings.PrefixQuotas = command.NewLimitTable(map[string]int64{"/é/": 1 << 40})
	require.Equal(t, map[string]int64{"b": 2, "c=\n": 3}, settings.UserRates.ToMap())
	decoded, err := command.Decode(command.Encode(command.Command{Settings: &settings}))
	require.NoError(t, err)
	assert.Equal(t, settings, *decoded.Settings)

	text, err := json.Marshal(settings)
	require.NoError(t, err)
	var parsed command.Settings
	require.NoError(t, json.Unmarshal(text, &parsed))
	assert.Equal(t, settings, parsed)
}

func TestInvalidLimitsAreRefused(t *testing.T) {
	tooMany := map[string]int64{}
	for index := range 1025 {
		tooMany[strconv.Itoa(index)] = 1
	}
	for expected, quotas := range map[string]map[string]int64{
		"1025 entries": tooMany, `name ""`: {"": 1}, `name "\xff"`: {"\xff": 1}, `name "xx`: {strings.Repeat("x", 1025): 1}, "not -1": {"a": -1},
	} {
		settings := command.DefaultSettings()
		settings.PrefixQuotas = command.NewLimitTable(quotas)
		assert.ErrorContains(t, command.ValidateSettings(settings), expected)
	}
	settings := command.FallbackSettings()
	settings.UserRates = command.NewLimitTable(map[string]int64{"a": 1})
	assert.ErrorContains(t, command.ValidateSettings(settings), "need feature version 3")
}

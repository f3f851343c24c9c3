package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// These are apply rules: changing one needs a new feature version.
const (
	maxUserRateCount    = 8192
	maxPrefixQuotaCount = 1024
	// maxLimitNameBytes and maxLimitTableBytes keep a Settings command, which holds four tables, within one batch.
	maxLimitNameBytes  = 1 << 10
	maxLimitTableBytes = 256 << 10
	maxLimitValue      = 1 << 60
)

// LimitTable maps names to positive limits. It is immutable, and equal tables
// compare equal with ==, as Settings must. The zero value is empty.
type LimitTable struct {
	// encoded holds each name and its limit, in ascending order of name.
	encoded string
}

// NewLimitTable returns the table of limits. It omits those that are zero.
func NewLimitTable(limits map[string]int64) LimitTable {
	var w codec.Writer
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		if limits[name] != 0 {
			w.WriteString(name)
			w.WriteInt(limits[name])
		}
	}
	return LimitTable{string(w)}
}

// ToMap returns a new map of the limits.
func (t LimitTable) ToMap() map[string]int64 {
	limits := map[string]int64{}
	for r := codec.NewReader([]byte(t.encoded)); r.HasMore(); {
		name := r.ReadString()
		limits[name] = r.ReadInt()
	}
	return limits
}

// Update returns the table with the limits in changes replaced. Zero removes a limit.
func (t LimitTable) Update(changes map[string]int64) LimitTable {
	limits := t.ToMap()
	maps.Copy(limits, changes)
	return NewLimitTable(limits)
}

// IsZero reports whether the table is empty.
func (t LimitTable) IsZero() bool { return t.encoded == "" }

func (t LimitTable) String() string { return fmt.Sprintf("%#v", t.ToMap()) }

// MarshalJSON writes an object from names to limits.
func (t LimitTable) MarshalJSON() ([]byte, error) { return json.Marshal(t.ToMap()) }

// UnmarshalJSON reads what MarshalJSON wrote.
func (t *LimitTable) UnmarshalJSON(data []byte) error {
	var limits map[string]int64
	err := json.Unmarshal(data, &limits)
	*t = NewLimitTable(limits)
	return err
}

// validate names the table as its flag does.
func (t LimitTable) validate(flagName string, maxCount int) error {
	limits := t.ToMap()
	if len(limits) > maxCount || len(t.encoded) > maxLimitTableBytes {
		return fmt.Errorf("--%s would have %d entries of %d bytes in all, expected at most %d entries and %d bytes",
			flagName, len(limits), len(t.encoded), maxCount, maxLimitTableBytes)
	}
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		if name == "" || len(name) > maxLimitNameBytes || !utf8.ValidString(name) {
			return fmt.Errorf("--%s has the name %.64q, expected 1 to %d bytes of UTF-8", flagName, name, maxLimitNameBytes)
		}
		if limit := limits[name]; limit < 0 || limit > maxLimitValue {
			return fmt.Errorf("--%s for %q must be from 0 to %d, not %d", flagName, name, int64(maxLimitValue), limit)
		}
	}
	return nil
}

func decodeLimitTable(r *codec.Reader) LimitTable {
	table := LimitTable{r.ReadString()}
	if NewLimitTable(table.ToMap()) != table {
		r.Fail(errors.New("a table of limits is not in its canonical encoding"))
	}
	return table
}

// ValidateClientLimits checks UserRates and PrefixQuotas.
func (s *Settings) ValidateClientLimits() error {
	if s.FeatureVersion < FeatureBoundedApply && (!s.UserRates.IsZero() || !s.PrefixQuotas.IsZero()) {
		return fmt.Errorf("--user-rate and --prefix-quota need feature version %d, not %d", FeatureBoundedApply, s.FeatureVersion)
	}
	return errors.Join(s.UserRates.validate("user-rate", maxUserRateCount), s.PrefixQuotas.validate("prefix-quota", maxPrefixQuotaCount))
}

package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/objectstore/pricing"
)

// priceValue is a flag with a finite, non-negative number of dollars.
type priceValue float64

func (v *priceValue) Type() string   { return "dollars" }
func (v *priceValue) String() string { return strconv.FormatFloat(float64(*v), 'f', -1, 64) }

func (v *priceValue) Set(text string) error {
	price, err := strconv.ParseFloat(text, 64)
	if err != nil || !(price >= 0) || math.IsInf(price, 0) {
		return errors.New("expected a number of at least 0")
	}
	*v = priceValue(price)
	return nil
}

// priceFlags holds the flags that replace a provider's prices.
type priceFlags struct {
	flags *pflag.FlagSet
	// selectors holds, by the name of a flag, the function that returns its field.
	selectors map[string]func(*pricing.Prices) *float64
}

func addRequestPriceFlags(flags *pflag.FlagSet) priceFlags {
	f := priceFlags{flags, map[string]func(*pricing.Prices) *float64{}}
	f.addFlag("put-price", "1,000 PUT or LIST requests", func(prices *pricing.Prices) *float64 { return &prices.Put })
	f.addFlag("get-price", "1,000 GET requests", func(prices *pricing.Prices) *float64 { return &prices.Get })
	return f
}

func (f priceFlags) addFlag(name, unit string, selectField func(*pricing.Prices) *float64) {
	f.selectors[name] = selectField
	getDefault := func(scheme string) float64 { return *selectField(new(pricing.GetListPrices(scheme))) }
	f.flags.Var(new(priceValue), name, fmt.Sprintf("`dollars` for %s (default: %v on S3, %v on Azure, %v on GCS)",
		unit, getDefault("s3"), getDefault("az"), getDefault("gs")))
}

// replacePrices returns prices with those of the given flags.
func (f priceFlags) replacePrices(prices pricing.Prices) pricing.Prices {
	for name, selectField := range f.selectors {
		if flag := f.flags.Lookup(name); flag.Changed {
			*selectField(&prices) = float64(*flag.Value.(*priceValue))
		}
	}
	return prices
}

package main

import (
	"errors"
	"math"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/ops/inspect"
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

// addRequestPriceFlags returns the prices of S3 Standard, which the flags may change.
func addRequestPriceFlags(flags *pflag.FlagSet) *inspect.Prices {
	prices := &inspect.Prices{Put: 0.005, Get: 0.0004, Storage: 0.023, Transfer: 0.02}
	flags.Var((*priceValue)(&prices.Put), "put-price", "`dollars` for 1,000 PUT or LIST requests")
	flags.Var((*priceValue)(&prices.Get), "get-price", "`dollars` for 1,000 GET requests")
	return prices
}

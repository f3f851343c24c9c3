package main

import (
	"fmt"
	"strconv"
	"strings"
)

// limitFlag is a repeatable flag of the form NAME=LIMIT.
type limitFlag struct {
	parseLimit func(string) (int64, error)
	limits     map[string]int64
}

func (*limitFlag) Type() string   { return "limit" }
func (*limitFlag) String() string { return "" }

// Set splits text at its last equals sign, because a name may contain any character.
func (f *limitFlag) Set(text string) error {
	index := strings.LastIndexByte(text, '=')
	if index <= 0 {
		return fmt.Errorf("%q is not of the form NAME=LIMIT", text)
	}
	limit, err := f.parseLimit(text[index+1:])
	if err != nil {
		return err
	}
	if f.limits == nil {
		f.limits = map[string]int64{}
	}
	f.limits[text[:index]] = limit
	return nil
}

func parseRate(text string) (int64, error) {
	rate, err := strconv.ParseInt(text, 10, 64)
	if err != nil || rate < 0 {
		return 0, fmt.Errorf("%q is not a whole number of calls per second", text)
	}
	return rate, nil
}

func parseByteCount(text string) (int64, error) {
	var size sizeValue
	err := size.Set(text)
	return int64(size), err
}

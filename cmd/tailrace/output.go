package main

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/spf13/pflag"
)

// outputFormat is the value of --write-out, which is etcdctl's name for it.
type outputFormat string

func addOutputFlag(flags *pflag.FlagSet) *outputFormat {
	format := new(outputFormat("table"))
	flags.VarP(format, "write-out", "w", "output `format`: table or json")
	return format
}

func (f *outputFormat) Type() string   { return "format" }
func (f *outputFormat) String() string { return string(*f) }

func (f *outputFormat) Set(text string) error {
	if text != "table" && text != "json" {
		return errors.New("expected table or json")
	}
	*f = outputFormat(text)
	return nil
}

// write prints value as one line of JSON, or calls writeTable.
func (f *outputFormat) write(writer io.Writer, value any, writeTable func(io.Writer) error) error {
	if *f == "json" {
		return json.NewEncoder(writer).Encode(value)
	}
	return writeTable(writer)
}

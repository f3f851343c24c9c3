package etcd_test

import (
	"flag"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestManualCoversEveryFlagOfEtcd(t *testing.T) {
	t.Parallel()
	// The first column of each table has names, or patterns with a star.
	listNames := func(text string) (names []string) {
		for _, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(text, -1) {
			names = append(names, regexp.MustCompile(`--[a-z][a-z0-9*-]*`).FindAllString(cell, -1)...)
		}
		return names
	}
	page := string(testassert.RequireOK(os.ReadFile("../../docs/etcd-flags.md"))(t))
	flags := flag.NewFlagSet("etcd", flag.ContinueOnError)
	embed.NewConfig().AddFlags(flags)
	flags.VisitAll(func(option *flag.Flag) {
		assert.True(t, slices.ContainsFunc(listNames(page), func(pattern string) bool {
			return testassert.RequireOK(path.Match(pattern, "--"+option.Name))(t)
		}), option.Name)
	})

	supported, _, _ := strings.Cut(page, "These affect the result")
	help := string(testassert.RequireOK(testcluster.NewCommand(t, requestTimeout, "serve", "--help").Output())(t))
	for _, name := range listNames(supported) {
		assert.Contains(t, help, name+" ")
	}
}

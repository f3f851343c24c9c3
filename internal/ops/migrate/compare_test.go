package migrate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

type singleKey struct {
	summary  state.Summary
	keyValue mvccpb.KeyValue
}

func (c *singleKey) GetSummary() state.Summary                          { return c.summary }
func (c *singleKey) ScanRequestIDs(func(id, record []byte) error) error { return nil }
func (c *singleKey) ScanKeys(visit func(*mvccpb.KeyValue) error) error  { return visit(&c.keyValue) }

func TestComparisonFindsEachDifference(t *testing.T) {
	build := func(change func(*singleKey)) *singleKey {
		contents := &singleKey{summary: state.Summary{Auth: auth.NewState()}}
		change(contents)
		return contents
	}
	source := build(func(c *singleKey) { c.summary.Revision = 7 })
	require.NoError(t, compareContents(source, build(func(c *singleKey) { c.summary.Revision = 8 })))
	for name, change := range map[string]func(*singleKey){
		"value":     func(c *singleKey) { c.keyValue.Value = []byte{0} },
		"revision":  func(c *singleKey) { c.keyValue.ModRevision++ },
		"key count": func(c *singleKey) { c.summary.KeyCount++ },
		"leases":    func(c *singleKey) { c.summary.LeaseTTLs = map[int64]int64{1: 2} },
		"auth":      func(c *singleKey) { c.summary.Auth = auth.Import(true, 1, nil, nil) },
	} {
		require.ErrorIs(t, compareContents(source, build(change)), errMismatch, name)
	}
}

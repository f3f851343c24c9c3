package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachChangeOfTheLagMarksIsWrittenAtOnce(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		member := f.startMember(ctx, "member")
		for _, expected := range []Progress{{IsLagging: true}, {}, {IsLagging: true}, {}} {
			member.SetLagging(expected.IsLagging)
			member.SetProgress(Progress{})
			require.NoError(t, f.Sleep(ctx, time.Second))
			require.NoError(t, member.Refresh(ctx))
			require.Equal(t, expected, member.GetRecords()[0].Progress)
		}
	})
}

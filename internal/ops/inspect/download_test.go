package inspect

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestStatusShowsTheProgressOfADownload(t *testing.T) {
	status := Status{Time: time.Now(), ServingByZone: map[string]int{}, Checkpoints: []checkpoint.Description{{ID: 7, Bytes: 4 << 30}}}
	for _, isServingEarly := range []bool{false, true} {
		status.addMember(registry.Record{
			Member: registry.Member{Name: "wiped"}, WrittenAt: status.Time, Statistics: map[string]float64{registry.DownloadTimeStatistic: 74.5},
			Progress: registry.Progress{IsReady: true, IsServingEarly: isServingEarly, RestoringCheckpointID: 7, RestoredBytes: 1 << 30},
		}, nil, false)
	}
	require.Equal(t, []string{"standby", "serving"}, []string{status.Members[0].State, status.Members[1].State})
	require.Equal(t, 1, status.ServingByZone[""])
	var table strings.Builder
	require.NoError(t, status.WriteTable(&table))
	require.Contains(t, table.String(), "wiped: 1.0 GiB of checkpoint 7 (25%), about 1m15s left")
}

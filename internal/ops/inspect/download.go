package inspect

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// DownloadStatus is the progress of a member's restore, at its last report.
type DownloadStatus struct {
	CheckpointID uint64 `json:"checkpoint_id"`
	LocalBytes   uint64 `json:"local_bytes"`
	// TotalBytes is 0 if the checkpoint is no longer listed.
	TotalBytes int64 `json:"total_bytes"`
	// RemainingSeconds is 0 until the member has an estimate.
	RemainingSeconds float64 `json:"remaining_seconds"`
}

func (s *Status) describeDownload(record registry.Record) *DownloadStatus {
	if record.RestoringCheckpointID == 0 || record.IsStopped || !record.IsLive(s.Time) {
		return nil
	}
	download := &DownloadStatus{
		CheckpointID: record.RestoringCheckpointID, LocalBytes: record.RestoredBytes, RemainingSeconds: record.Statistics[registry.DownloadTimeStatistic],
	}
	for _, described := range s.Checkpoints {
		if described.ID == download.CheckpointID {
			download.TotalBytes = described.Bytes
		}
	}
	return download
}

func writeDownload(table io.Writer, member MemberStatus) {
	download := member.Download
	if download == nil {
		return
	}
	fmt.Fprintf(table, "\nDownload\t%s: %s of checkpoint %d", commandline.EscapeText(member.Name), humanize.IBytes(download.LocalBytes), download.CheckpointID)
	if download.TotalBytes > 0 {
		fmt.Fprintf(table, " (%d%%)", 100*download.LocalBytes/uint64(download.TotalBytes))
	}
	if download.RemainingSeconds > 0 {
		fmt.Fprintf(table, ", about %v left", time.Duration(download.RemainingSeconds+1)*time.Second)
	}
}

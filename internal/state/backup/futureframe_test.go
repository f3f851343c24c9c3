package backup

import (
	"encoding/binary"
	"io"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// contentsWithoutFuture omits the FutureRequests.
type contentsWithoutFuture struct{ state.Contents }

func (c contentsWithoutFuture) GetSummary() state.Summary {
	summary := c.Contents.GetSummary()
	summary.FutureRequests = nil
	return summary
}

// writeAsRelease03 is Write, except for the frame that release 0.3 used below feature version 4.
func writeAsRelease03(output io.Writer, contents state.Contents) error {
	summary := contents.GetSummary()
	if summary.FutureRequests == nil || summary.Settings.FeatureVersion >= command.FeatureStrictApply {
		return Write(output, contents)
	}
	payload := codec.Writer{futureRequestsFormatVersion}
	state.EncodeFutureRequests(&payload, summary.FutureRequests)
	header := binary.LittleEndian.AppendUint32(append([]byte(magic), formatVersion), skippableFrameMagic)
	header = append(binary.LittleEndian.AppendUint32(header, uint32(len(payload))), payload...)
	return writeWithHeader(output, header, contentsWithoutFuture{contents})
}

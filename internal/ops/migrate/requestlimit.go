package migrate

import (
	"log/slog"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// txnOverheadBytes lets a compare-and-swap rewrite the largest value.
const txnOverheadBytes = 64 << 10

// measuredContents finds the largest key and value that ScanKeys visits.
type measuredContents struct {
	state.Contents
	largestBytes atomic.Int64
}

func (c *measuredContents) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	var largestBytes int
	err := c.Contents.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		largestBytes = max(largestBytes, len(keyValue.Key)+len(keyValue.Value))
		return visit(keyValue)
	})
	if err == nil {
		c.largestBytes.Store(int64(largestBytes))
	}
	return err
}

// fitRequestLimit raises a limit that nobody has chosen, so that every loaded value can be written again.
func fitRequestLimit(settings *command.Settings, largestBytes int64, logger *slog.Logger) {
	limits := &settings.WorkLimits
	if largestBytes > limits.GetRequestBytes() && limits.RequestBytes == 0 {
		limits.RequestBytes = min(largestBytes+txnOverheadBytes, command.MaxRequestBytesLimit)
		logger.Info("raised --max-request-bytes for the largest value", "max_request_bytes", limits.RequestBytes)
	}
	if largestBytes > limits.GetRequestBytes() {
		logger.Warn("the largest value can be read and deleted, but a write of that size exceeds --max-request-bytes",
			"bytes", largestBytes, "max_request_bytes", limits.GetRequestBytes())
	}
}

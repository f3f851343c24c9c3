package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/transport"
)

// uploadPaths are the calls whose large requests are writes.
var uploadPaths = []string{pb.KV_Put_FullMethodName, pb.KV_Txn_FullMethodName}

// uploadGate implements transport.UploadGate.
type uploadGate struct{ server *Server }

func (g uploadGate) IsLimited() bool { return g.server.uploads.IsLimited() }

func (g uploadGate) Admit(call *transport.Call, byteCount int, resume func(release transport.ReleaseFunc, err error)) {
	g.server.uploads.Admit(call, g.server.getCaller(call), int64(byteCount), func(release transport.ReleaseFunc, err error) {
		resume(release, convertError(convertAdmissionError(err)))
	})
}

// releaseUpload makes room for the next large write to be sent.
func (c *asyncCall) releaseUpload() {
	if c.transport != nil {
		c.transport.ReleaseUpload()
	}
}

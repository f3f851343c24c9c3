package api

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

const rangeHeaderKey = "tailrace-range-header-bin"

// setRangeHeader precedes the first chunk of a RangeStream, and follows the reading of it. Only the last
// chunk has a response header, but package client needs the revision also of a stream that is read in part.
func (s *Server) setRangeHeader(stream grpc.ServerStream) error {
	encoded, err := proto.Marshal(s.newCurrentHeader())
	if err != nil {
		return err
	}
	return stream.SetHeader(metadata.Pairs(rangeHeaderKey, string(encoded)))
}

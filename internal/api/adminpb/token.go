package adminpb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// TokenExtensionKey is the metadata key for ExtendTokenResponse.Extension.
const TokenExtensionKey = "tailrace-token-extension"

// ErrTokenKeyReplaced makes clientv3 log in again. Every member returns it for that token, so a proxy must pass it on.
var ErrTokenKeyReplaced = status.Error(codes.Unavailable, "tailrace: this watch stream's token has expired, or its key was replaced; log in again and open another stream")

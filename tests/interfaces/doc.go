// Package interfaces times the same calls through gRPC, the Go client, the proxy and the JSON gateway.
package interfaces

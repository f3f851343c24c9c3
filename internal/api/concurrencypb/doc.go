// Package concurrencypb holds the wire types of etcd's Lock and Election
// services, which etcd publishes only as a part of its server module.
package concurrencypb

//go:generate go run generate.go lock.proto election.proto

package client

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// Election replaces concurrency.Election as Mutex replaces concurrency.Mutex.
// Only Leader and Observe are safe for concurrent use.
type Election struct {
	candidate candidate
}

// NewElection returns an election in which session is no candidate yet.
func NewElection(session *concurrency.Session, name string) *Election {
	return &Election{candidate{session: session, name: name}}
}

// ResumeElection returns an election that session has won, with the results of Key and Rev.
func ResumeElection(session *concurrency.Session, name, leaderKey string, leaderRevision int64) *Election {
	return &Election{candidate{session: session, name: name, key: leaderKey, createRevision: leaderRevision, isOwner: true}}
}

// Campaign waits until the session is the leader, with value in its key. It fails as Mutex.Lock does.
func (e *Election) Campaign(ctx context.Context, value string) error {
	return e.candidate.campaign(ctx, value)
}

// Proclaim replaces the leader's value, or returns concurrency.ErrElectionNotLeader.
func (e *Election) Proclaim(ctx context.Context, value string) error {
	c := &e.candidate
	if !c.isOwner || c.createRevision == 0 {
		return concurrency.ErrElectionNotLeader
	}
	leadership := concurrency.ResumeElection(c.session, c.name+"/", c.key, c.createRevision)
	err := leadership.Proclaim(ctx, value)
	if err == nil {
		c.header = leadership.Header()
	} else if errors.Is(err, concurrency.ErrElectionNotLeader) {
		_ = c.adoptCleanup(ctx) // It fails only to wait for the cleanup of another candidate.
		if c.dropOwnership(); c.key != "" {
			c.startCleanup()
		}
	}
	return err
}

// Resign ends the session's leadership, if it has any. It may be repeated after an error.
func (e *Election) Resign(ctx context.Context) error {
	_, err := e.candidate.resign(ctx)
	return err
}

// Leader returns the leader's key, or concurrency.ErrElectionNoLeader.
func (e *Election) Leader(ctx context.Context) (*clientv3.GetResponse, error) {
	return concurrency.NewElection(e.candidate.session, e.candidate.name).Leader(ctx)
}

// Observe sends the leaders and their values in order, always the latest, until ctx ends or its watch fails.
func (e *Election) Observe(ctx context.Context) <-chan *clientv3.GetResponse {
	return concurrency.NewElection(e.candidate.session, e.candidate.name).Observe(ctx)
}

// Key returns the key of the session, or "" after Resign.
func (e *Election) Key() string { return e.candidate.key }

// Rev returns the create revision of Key once the session is the leader.
func (e *Election) Rev() int64 { return e.candidate.createRevision }

// Header returns the header of the last call that changed the key.
func (e *Election) Header() *pb.ResponseHeader { return e.candidate.header }

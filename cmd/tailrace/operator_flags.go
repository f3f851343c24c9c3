package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	defaultEndpoint   = "127.0.0.1:2379"
	operatorUserUsage = "`name[:password]` of a user with the operator role or the root role"
)

// operatorFlags belongs to a command that the members or the bucket can answer.
type operatorFlags struct {
	store      *storeFlags
	connection *clientFlags
	flags      *pflag.FlagSet
}

func addOperatorFlags(subcommand *cobra.Command, userUsage string) operatorFlags {
	flags := subcommand.Flags()
	connection := addClientFlags(flags, []string{defaultEndpoint}, "client `URLs` of members; with --store, the default does not apply")
	flags.Lookup("user").Usage = userUsage
	return operatorFlags{addOptionalStoreFlags(subcommand), connection, flags}
}

func (f operatorFlags) usesMembers() bool { return f.store.url == "" || f.flags.Changed("endpoints") }

// operatorSession holds a source, a client of the same cluster, or both.
type operatorSession struct {
	source *replay.Source
	client *clientv3.Client
	// caller is set with client.
	caller  *adminpb.SessionResponse
	present presentTime
}

// openSession returns a session that the caller must close.
func (f operatorFlags) openSession(ctx context.Context, requiresMembers bool) (session operatorSession, err error) {
	if f.store.url != "" {
		if session.source, err = f.store.openSource(ctx); err != nil {
			return session, err
		}
		session.present = readPresentTime(session.source)
	}
	if !requiresMembers && !f.usesMembers() {
		return session, nil
	}
	if session.client, err = f.connection.connectToResponding(ctx); err != nil {
		return session, err
	}
	if err := session.identifyCaller(ctx, f.connection.guard.clusterID.Load()); err != nil {
		session.close()
		return operatorSession{}, err
	}
	return session, nil
}

func (s *operatorSession) identifyCaller(ctx context.Context, clusterID uint64) (err error) {
	if s.source != nil && clusterID != s.source.Identity.ClusterID {
		return fmt.Errorf("--endpoints reach cluster %x, but --store holds cluster %x", clusterID, s.source.Identity.ClusterID)
	}
	s.caller, err = adminpb.NewOperatorClient(s.client.ActiveConnection()).GetSession(ctx, &adminpb.SessionRequest{})
	switch {
	case status.Code(err) == codes.Unimplemented && s.source != nil:
		s.caller = &adminpb.SessionResponse{MaxTxnOps: command.MaxTxnOperations, MaxRequestBytes: command.MaxRequestBytes}
	case err != nil:
		return explainCallError(err)
	case s.source == nil:
		storeTime := time.UnixMilli(s.caller.StoreDate)
		s.present = newPresentTime(storeTime, time.Until(storeTime))
	}
	return nil
}

func (s *operatorSession) close() {
	if s.client != nil {
		s.client.Close()
	}
}

// explainCallError removes gRPC's wording from the error of a call of the Operator service.
func explainCallError(err error) error {
	failure, isFromMember := errors.AsType[interface {
		error
		GRPCStatus() *status.Status
	}](err)
	switch {
	case !isFromMember:
		return err
	case failure.GRPCStatus().Code() == codes.Unimplemented:
		return errors.New("the server is an etcd, or a member of an older release: ask an upgraded member, or give --store to a command that has it")
	}
	return errors.New(strings.Replace(err.Error(), failure.Error(), strings.TrimPrefix(failure.GRPCStatus().Message(), "tailrace: "), 1))
}

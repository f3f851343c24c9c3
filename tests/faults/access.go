package faults

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	userPassword       = "first"
	maxAccessTime      = 300 * time.Millisecond
	administratorCount = 2
	// tokenTTL is the default of --auth-token-ttl, which the members must not lower.
	tokenTTL = 5 * time.Minute
	// revokedValue is written only after a revocation, so the user's watch must not deliver it.
	revokedValue = "revoked"
)

// account is a user whose role, of the same name, covers one key.
type account struct {
	// index is that of its historycheck.Right.
	index           int
	name, key       string
	losesCredential bool
	// token is the newest one from userPassword.
	token atomic.Pointer[issuedToken]
}

type issuedToken struct {
	text  string
	login historycheck.Interval
}

type adminStep func(context.Context, pb.AuthClient) error

// newAdminStep takes a method expression of pb.AuthClient.
func newAdminStep[Request, Response any](method func(pb.AuthClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) adminStep {
	return func(ctx context.Context, client pb.AuthClient) error {
		_, err := method(client, ctx, request)
		return err
	}
}

var revocationMethods = []struct {
	name            string
	losesCredential bool
	newStep         func(*account) adminStep
}{
	{"revoke the permission", false, func(a *account) adminStep {
		return newAdminStep(pb.AuthClient.RoleRevokePermission, &pb.AuthRoleRevokePermissionRequest{Role: a.name, Key: []byte(a.key)})
	}},
	{"revoke the role", false, func(a *account) adminStep {
		return newAdminStep(pb.AuthClient.UserRevokeRole, &pb.AuthUserRevokeRoleRequest{Name: a.name, Role: a.name})
	}},
	{"delete the role", false, func(a *account) adminStep {
		return newAdminStep(pb.AuthClient.RoleDelete, &pb.AuthRoleDeleteRequest{Role: a.name})
	}},
	{"change the password", true, func(a *account) adminStep {
		return newAdminStep(pb.AuthClient.UserChangePassword, &pb.AuthUserChangePasswordRequest{Name: a.name, HashedPassword: hashPassword("second")})
	}},
	{"delete the user", true, func(a *account) adminStep {
		return newAdminStep(pb.AuthClient.UserDelete, &pb.AuthUserDeleteRequest{Name: a.name})
	}},
}

// hashPassword uses the lowest cost, so that logins need little CPU. It fails only above 72 bytes.
func hashPassword(password string) string {
	hash, _ := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	return base64.StdEncoding.EncodeToString(hash)
}

func withToken(ctx context.Context, token string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
}

func (s *session) requestToken(ctx context.Context, user, password string) (string, error) {
	response, err := pb.NewAuthClient(s.ActiveConnection()).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
	return response.GetToken(), err
}

// logInAsRoot adds a token to ctx if the recorder has enabled authentication.
func (r *Recorder) logInAsRoot(ctx context.Context, member *session) (context.Context, error) {
	if r.config.RootPassword == "" {
		return ctx, nil
	}
	token, err := member.requestToken(ctx, "root", r.config.RootPassword)
	if errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return ctx, nil
	}
	return withToken(ctx, token), err
}

func (r *Recorder) sendAsRoot(send func(context.Context, *session) error) error {
	return r.sendUntilAcknowledged(func(ctx context.Context, member *session) error {
		ctx, err := r.logInAsRoot(ctx, member)
		if err != nil {
			return err
		}
		return send(ctx, member)
	})
}

func (r *Recorder) runAdminSteps(steps ...adminStep) error {
	for _, step := range steps {
		if err := r.sendAsRoot(func(ctx context.Context, member *session) error {
			return step(ctx, pb.NewAuthClient(member.ActiveConnection()))
		}); err != nil {
			return err
		}
	}
	return nil
}

// accessWorkload grants and revokes access, while every user keeps trying on every member.
type accessWorkload struct {
	*Recorder
	accountCount, revocationCount atomic.Int64
	// accounts is guarded by the Recorder's mutex. The first one is never revoked.
	accounts []*account
}

func (r *Recorder) startAccess() error {
	if err := r.runAdminSteps(
		newAdminStep(pb.AuthClient.UserAdd, &pb.AuthUserAddRequest{Name: "root", HashedPassword: hashPassword(r.config.RootPassword)}),
		newAdminStep(pb.AuthClient.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}),
		newAdminStep(pb.AuthClient.AuthEnable, &pb.AuthEnableRequest{}),
	); err != nil {
		return fmt.Errorf("enable authentication, which needs a cluster without the user root: %w", err)
	}
	w := &accessWorkload{Recorder: r}
	if _, err := w.grantAccess(false); err != nil {
		return fmt.Errorf("add a user: %w", err)
	}
	for range administratorCount {
		r.workload.repeat(retryInterval, w.grantThenRevoke)
	}
	r.workload.repeat(time.Second/time.Duration(r.config.RequestRate), func(context.Context) {
		accounts := w.listAccounts()
		newest := accounts[max(0, len(accounts)-2*administratorCount):]
		w.startAttempt(drawElement(r.members), drawElement([]*account{accounts[0], drawElement(accounts), drawElement(newest)}))
	})
	r.finishSteps = append(r.finishSteps, w.attemptAll)
	return nil
}

func (w *accessWorkload) listAccounts() (accounts []*account) {
	w.updateHistory(func(*historycheck.History) { accounts = w.accounts })
	return accounts
}

func (w *accessWorkload) grantAccess(losesCredential bool) (*account, error) {
	a := &account{name: fmt.Sprintf("user-%d", w.accountCount.Add(1)), losesCredential: losesCredential}
	a.key = w.rootPrefix + a.name
	err := w.runAdminSteps(
		newAdminStep(pb.AuthClient.RoleAdd, &pb.AuthRoleAddRequest{Name: a.name}),
		newAdminStep(pb.AuthClient.RoleGrantPermission, &pb.AuthRoleGrantPermissionRequest{Name: a.name, Perm: &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(a.key)}}),
		newAdminStep(pb.AuthClient.UserAdd, &pb.AuthUserAddRequest{Name: a.name, HashedPassword: hashPassword(userPassword)}),
		func(ctx context.Context, client pb.AuthClient) error {
			start := w.getTime()
			response, err := client.Authenticate(ctx, &pb.AuthenticateRequest{Name: a.name, Password: userPassword})
			if err == nil {
				a.token.Store(&issuedToken{response.Token, historycheck.Interval{Start: start, End: w.getTime()}})
			}
			return err
		},
		newAdminStep(pb.AuthClient.UserGrantRole, &pb.AuthUserGrantRoleRequest{User: a.name, Role: a.name}),
	)
	if err != nil {
		return nil, err
	}
	w.updateHistory(func(h *historycheck.History) {
		a.index = len(h.Rights)
		h.Rights, w.accounts = append(h.Rights, historycheck.Right{User: a.name, GrantTime: w.getTime()}), append(w.accounts, a)
	})
	w.attemptOnEachMember(a)
	return a, nil
}

// grantThenRevoke ignores errors, because its steps fail only once the recorder closes.
func (w *accessWorkload) grantThenRevoke(ctx context.Context) {
	method := revocationMethods[int(w.revocationCount.Add(1))%len(revocationMethods)]
	a, err := w.grantAccess(method.losesCredential)
	if err != nil {
		return
	}
	revokedWriteTime := make(chan time.Duration, 1)
	defer close(revokedWriteTime)
	w.workload.start(func(ctx context.Context) { w.watchAcrossRevocation(ctx, drawElement(w.members), a, revokedWriteTime) })
	sleep(ctx, rand.N(maxAccessTime))
	w.updateHistory(func(h *historycheck.History) {
		h.Rights[a.index].Method, h.Rights[a.index].Revocation.Start = method.name, w.getTime()
	})
	if w.runAdminSteps(method.newStep(a)) != nil {
		return
	}
	w.updateHistory(func(h *historycheck.History) { h.Rights[a.index].Revocation.End = w.getTime() })
	w.attemptOnEachMember(a)
	revokedWriteTime <- w.getTime()
	_ = w.sendAsRoot(func(ctx context.Context, member *session) error {
		_, err := member.Put(ctx, a.key, revokedValue)
		return err
	})
}

// watchAcrossRevocation records an allowed attempt if the user's watch delivers revokedValue.
func (w *accessWorkload) watchAcrossRevocation(ctx context.Context, member *session, a *account, revokedWriteTime <-chan time.Duration) {
	ctx, cancel := context.WithTimeout(withToken(ctx, a.token.Load().text), requestTimeout)
	defer cancel()
	stream, err := pb.NewWatchClient(member.ActiveConnection()).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(a.key)}}})
	}
	for err == nil {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			if string(event.Kv.Value) == revokedValue {
				w.recordAttempt(a, historycheck.Attempt{Endpoint: member.name, Action: "watch", Interval: historycheck.Interval{Start: <-revokedWriteTime}, IsAllowed: true})
			}
		}
	}
}

func (w *accessWorkload) recordAttempt(a *account, attempt historycheck.Attempt) {
	attempt.End = w.getTime()
	w.updateHistory(func(h *historycheck.History) {
		h.Rights[a.index].Attempts = append(h.Rights[a.index].Attempts, attempt)
	})
}

func (w *accessWorkload) attemptOnEachMember(a *account) {
	for _, member := range w.members {
		w.startAttempt(member, a)
	}
}

func (w *accessWorkload) startAttempt(member *session, a *account) {
	w.workload.start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_ = w.attemptAccess(ctx, member, a, drawElement([]string{"get", "put", "log in"})) // Members may be down.
	})
}

// attemptAll needs an answer from each member for each user.
func (w *accessWorkload) attemptAll(ctx context.Context) error {
	var failure atomic.Pointer[error]
	runConcurrently(w.listAccounts(), maxRequestsInFlight, func(a *account) {
		for _, member := range w.members {
			if err := retryUntilSuccess(ctx, func(ctx context.Context) error { return w.attemptAccess(ctx, member, a, "log in") }); err != nil {
				failure.Store(new(fmt.Errorf("log in as %s on %s: %w", a.name, member.name, err)))
			}
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// attemptAccess returns an error if the member neither allowed nor denied the action.
func (w *accessWorkload) attemptAccess(ctx context.Context, member *session, a *account, action string) error {
	attempt := historycheck.Attempt{Endpoint: member.name, Action: action, Interval: historycheck.Interval{Start: w.getTime()}}
	err := w.sendAction(ctx, member, a, &attempt)
	if attempt.IsAllowed = err == nil; err != nil {
		attempt.Error = err.Error()
		hasError := func(expected error) bool { return strings.Contains(attempt.Error, expected.Error()) }
		attempt.HasInvalidToken = hasError(rpctypes.ErrInvalidAuthToken)
		attempt.HasExpiredToken = attempt.HasInvalidToken && w.getTime()-attempt.Login.Start >= tokenTTL
		if !attempt.HasInvalidToken && !hasError(rpctypes.ErrPermissionDenied) && !hasError(rpctypes.ErrAuthFailed) {
			return err
		}
	}
	w.recordAttempt(a, attempt)
	return nil
}

func (w *accessWorkload) sendAction(ctx context.Context, member *session, a *account, attempt *historycheck.Attempt) error {
	token := a.token.Load()
	if attempt.Action == "log in" {
		text, err := member.requestToken(ctx, a.name, userPassword)
		if err != nil {
			return err
		}
		token = &issuedToken{text, historycheck.Interval{Start: attempt.Start, End: w.getTime()}}
		if a.token.Store(token); a.losesCredential {
			return nil
		}
	}
	if attempt.Login = token.login; attempt.Action != "put" {
		_, err := member.Get(withToken(ctx, token.text), a.key)
		return err
	}
	response, err := member.Put(withToken(ctx, token.text), a.key, "")
	if err == nil {
		member.writeCount.Add(1)
		w.observeRevision(response.Header.Revision)
	}
	return err
}

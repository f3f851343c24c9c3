package adminpb

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/smallest"
)

const (
	defaultPageLength, maxPageLength = 100, 1000
	pageTokenVersion                 = 1
)

var errPageToken = status.Error(codes.InvalidArgument, "tailrace: page_token is not the next_page_token of such a request")

// GetPageLength applies the default and the maximum to the limit of a request.
func GetPageLength(limit uint32) int {
	return int(min(cmp.Or(limit, defaultPageLength), maxPageLength))
}

// FormatPageToken returns a token with the fields that encode writes. It is only a position, so it needs no protection.
func FormatPageToken(encode func(*codec.Writer)) string {
	var w codec.Writer
	w.WriteUint(pageTokenVersion)
	encode(&w)
	return base64.RawURLEncoding.EncodeToString(w)
}

// ParsePageToken does not call decode for an empty token.
func ParsePageToken(token string, decode func(*codec.Reader)) error {
	if token == "" {
		return nil
	}
	data, err := base64.RawURLEncoding.DecodeString(token)
	r := codec.NewReader(data)
	if err != nil || r.ReadUint() != pageTokenVersion {
		return errPageToken
	}
	if decode(r); r.Finish() != nil {
		return errPageToken
	}
	return nil
}

// Includes reports whether the response has the data of a member.
func (x *Coverage) Includes(memberID uint64) bool { return slices.Contains(x.GetMemberIds(), memberID) }

// MergeCoverage returns the coverage of the sum of two responses.
func MergeCoverage(a, b *Coverage) *Coverage {
	merged := &Coverage{MemberIds: slices.Concat(a.GetMemberIds(), b.GetMemberIds())}
	merged.Missing = slices.DeleteFunc(slices.Concat(a.GetMissing(), b.GetMissing()), func(member *MissingMember) bool { return merged.Includes(member.Id) })
	return merged
}

// CompareWatcherGroups is the order of WatchersResponse.Groups.
func CompareWatcherGroups(a, b *WatcherGroup) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.RangeEnd, b.RangeEnd), strings.Compare(a.User, b.User), strings.Compare(a.Host, b.Host))
}

// WatcherPage collects one page of a WatchersRequest.
type WatcherPage struct {
	*smallest.Selector[*WatcherGroup]
}

// NewWatcherPage returns an empty page, which modifies the groups that it is given.
func NewWatcherPage(request *WatchersRequest) WatcherPage {
	return WatcherPage{smallest.NewSelector(GetPageLength(request.Limit), CompareWatcherGroups, func(kept **WatcherGroup, added *WatcherGroup) { (*kept).Count += added.Count })}
}

// BuildResponse takes in hasMore whether groups that were not added follow the page.
func (p WatcherPage) BuildResponse(hasMore bool) *WatchersResponse {
	groups, hasDropped := p.ListItems()
	response := &WatchersResponse{Groups: groups}
	if len(groups) > 0 && (hasMore || hasDropped) {
		last := groups[len(groups)-1]
		response.NextPageToken = FormatPageToken(func(w *codec.Writer) {
			w.WriteBytes(last.Key)
			w.WriteBytes(last.RangeEnd)
			w.WriteString(last.User)
			w.WriteString(last.Host)
		})
	}
	return response
}

// ParsePreviousGroup returns the last group of the previous page, or one that precedes all.
func (x *WatchersRequest) ParsePreviousGroup() (*WatcherGroup, error) {
	last := new(WatcherGroup)
	return last, ParsePageToken(x.PageToken, func(r *codec.Reader) {
		last.Key, last.RangeEnd, last.User, last.Host = r.ReadBytes(), r.ReadBytes(), r.ReadString(), r.ReadString()
	})
}

// MergeResponses combines the responses to x of different members.
func (x *WatchersRequest) MergeResponses(a, b *WatchersResponse) *WatchersResponse {
	page := NewWatcherPage(x)
	for _, group := range slices.Concat(a.Groups, b.Groups) {
		page.Add(proto.CloneOf(group))
	}
	// A response with a token is full, so none of its omitted groups belongs on the merged page.
	merged := page.BuildResponse(a.NextPageToken != "" || b.NextPageToken != "")
	merged.Header, merged.TotalCount, merged.Coverage = a.Header, a.TotalCount+b.TotalCount, MergeCoverage(a.Coverage, b.Coverage)
	return merged
}

// FormatChangesToken returns the page token of ListChanges that skips the first skippedCount changes of revision, and all earlier ones.
func FormatChangesToken(revision, skippedCount int64) string {
	return FormatPageToken(func(w *codec.Writer) {
		w.WriteInt(revision)
		w.WriteInt(skippedCount)
	})
}

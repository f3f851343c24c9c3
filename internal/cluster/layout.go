package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// MaxLogStoreCount is the number of buckets in a mirrored log.
	MaxLogStoreCount = 2
	// AllSegments is the LogLayout.LastInitialSegment of a log that is still being copied, and so has no routes.
	AllSegments = math.MaxUint32
)

// errIsLogStore reports the prefix of a log store where that of a cluster is expected.
var errIsLogStore = errors.New("store prefix holds only the log of a cluster")

// LogBucket names one prefix that holds log entries.
type LogBucket struct {
	URL string `json:"url"`
	// ID is that of the prefix's marker. An emptied prefix gets another ID, so it never counts as the one that had the entries.
	ID uint64 `json:"id,string"`
}

// Chain is the location of the segments from FirstSegment up to the next chain. Tail is the zero value without a mirror.
type Chain struct {
	FirstSegment uint64    `json:"first_segment"`
	Head         LogBucket `json:"head"`
	Tail         LogBucket `json:"tail,omitzero"`
	// Generation is that of the LogLayout from which the chain was built.
	Generation uint64 `json:"generation"`
}

// LogLayout says where a cluster keeps its log. It is the zero value if the log is in the cluster's own prefix.
type LogLayout struct {
	// StoreURL is the cluster's own prefix.
	StoreURL string `json:"store"`
	// HeadURL and TailURL are the log stores that new segments should use. Each change of them raises Generation.
	HeadURL    string `json:"head"`
	TailURL    string `json:"tail,omitempty"`
	Generation uint64 `json:"generation"`
	// The segments through LastInitialSegment are in InitialChain. Each later one has a route, which names its chain.
	InitialChain       Chain  `json:"initial_chain"`
	LastInitialSegment uint64 `json:"last_initial_segment"`
}

// IsSeparate reports whether the log is outside the cluster's own prefix.
func (l LogLayout) IsSeparate() bool { return l != LogLayout{} }

// ListURLs returns HeadURL and TailURL, without empty ones.
func (l LogLayout) ListURLs() []string {
	return slices.DeleteFunc([]string{l.HeadURL, l.TailURL}, func(url string) bool { return url == "" })
}

// CheckStoreURL precedes any mutation of a separate log. A copy of the cluster's prefix
// names the same log stores, but has other pins and would choose other survivors.
func (l LogLayout) CheckStoreURL(location objectstore.Location) error {
	if l.IsSeparate() && l.StoreURL != location.String() {
		return fmt.Errorf("%s is a copy of %s, and shares its log stores (run `tailrace restore --from %[1]s` to start a cluster from it)", location, l.StoreURL)
	}
	return nil
}

func (l LogLayout) validate() error {
	if l.IsSeparate() && (l.StoreURL == "" || l.HeadURL == "" || l.HeadURL == l.TailURL || l.LastInitialSegment > AllSegments) {
		return fmt.Errorf("log layout %+v is invalid", l)
	}
	if l.IsSeparate() {
		return l.InitialChain.Validate()
	}
	return nil
}

// Validate checks a chain that was read from the store.
func (c Chain) Validate() error {
	if c.Head.URL == "" || c.Head.ID == 0 || c.Head.URL == c.Tail.URL || (c.Tail.URL == "") != (c.Tail.ID == 0) {
		return fmt.Errorf("chain %+v is invalid", c)
	}
	return nil
}

// LogMarker is the IdentityKey of a log store. It never changes.
type LogMarker struct {
	ClusterID uint64 `json:"cluster_id,string"`
	StoreURL  string `json:"log_of"`
	BucketID  uint64 `json:"bucket_id,string"`
	// MoveID is the Origin.MoveID that the cluster had, or was about to get, at StoreURL. Members and release 0.4 omit it.
	MoveID uint64 `json:"move_id,string,omitempty"`
}

// Encode returns the stored form.
func (m LogMarker) Encode() []byte {
	body, _ := json.Marshal(struct { // These fields always encode.
		FormatVersion int `json:"format_version"`
		LogMarker
	}{layoutFormatVersion, m})
	return body
}

// DecodeBucketID returns the BucketID in body, or 0 if body is not a marker of the cluster clusterID at storeURL.
func DecodeBucketID(body []byte, clusterID uint64, storeURL string) (uint64, error) {
	var marker LogMarker
	if err := json.Unmarshal(body, &marker); err != nil || marker.ClusterID != clusterID || marker.StoreURL != storeURL {
		return 0, err
	}
	return marker.BucketID, nil
}

// DecodeLogLayout returns the layout in body, which must be the identity object of clusterID.
func DecodeLogLayout(body []byte, clusterID uint64) (LogLayout, error) {
	var stored struct {
		ClusterID uint64    `json:"cluster_id,string"`
		Log       LogLayout `json:"log"`
	}
	if err := json.Unmarshal(body, &stored); err != nil {
		return LogLayout{}, fmt.Errorf("%s: %w", IdentityKey, err)
	}
	if stored.ClusterID != clusterID || !stored.Log.IsSeparate() {
		return LogLayout{}, fmt.Errorf("%s is not that of cluster %x with a separate log", IdentityKey, clusterID)
	}
	return stored.Log, stored.Log.validate()
}

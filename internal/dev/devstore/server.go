// Package devstore is a durable local object store with latency and fault injection, for development
// and tests. It answers Tailrace's requests for S3, S3 Express One Zone, Azure Blob Storage and Google Cloud
// Storage, on one port. It verifies no signatures: the access key only tells clients apart.
package devstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The format version is part of the name of the directory that holds the buckets.
const (
	bucketsDirectoryPrefix = "buckets-v"
	bucketsDirectoryName   = bucketsDirectoryPrefix + "1"
)

// Options configures a Server.
type Options struct {
	Directory string
	// Address is the HOST:PORT to listen on.
	Address string
	// Buckets are created if they are missing.
	Buckets []string
	// DisableSync skips fsync. It multiplies the PUT rate on a slow disk
	// (journal/object-store-client.md), but a power loss can then lose objects,
	// so it is only for benchmarks and tests.
	DisableSync bool
	Faults      Faults
}

// Server is a running store.
type Server struct {
	presetModel presetModel
	options     Options
	lock        io.Closer
	listener    net.Listener
	httpServer  *http.Server
	ctx         context.Context
	cancel      context.CancelFunc
	faults      atomic.Pointer[Faults]
	counters    counters
	requests    sync.WaitGroup // Handlers and late commits.

	mutex   sync.RWMutex
	buckets map[string]*bucket
}

// Start loads the directory and serves it until Close.
func Start(options Options) (*Server, error) {
	s := &Server{options: options, buckets: map[string]*bucket{}}
	s.counters.stats.Requests = map[string]map[string]int64{}
	err := s.SetFaults(options.Faults)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	if s.lock, err = vfs.Default.Lock(filepath.Join(options.Directory, "LOCK")); err != nil {
		return nil, fmt.Errorf("lock %s (is another store using it?): %w", options.Directory, err)
	}
	if err = s.loadBuckets(); err == nil {
		s.listener, err = net.Listen("tcp", options.Address)
	}
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.httpServer = &http.Server{Handler: s.newHandler(), ReadHeaderTimeout: time.Minute}
	s.requests.Go(func() { _ = s.httpServer.Serve(s.listener) }) // Serve retries until Close.
	return s, nil
}

func (s *Server) loadBuckets() error {
	entries, err := os.ReadDir(s.options.Directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), bucketsDirectoryPrefix) && entry.Name() != bucketsDirectoryName {
			return fmt.Errorf("%s has an unknown format version: found %s, expected %s", s.options.Directory, entry.Name(), bucketsDirectoryName)
		}
	}
	directory := filepath.Join(s.options.Directory, bucketsDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if entries, err = os.ReadDir(directory); err != nil {
		return err
	}
	names := slices.Clone(s.options.Buckets)
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	for _, name := range names {
		if err := s.createBucket(name); err != nil {
			return fmt.Errorf("open bucket %q: %w", name, err)
		}
	}
	return nil
}

// newHandler does not route store requests through a ServeMux, which would redirect keys such as "a//b".
func (s *Server) newHandler() http.Handler {
	control := s.newControlHandler()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.admitRequest() {
			panic(http.ErrAbortHandler)
		}
		defer s.requests.Done()
		if strings.HasPrefix(request.URL.Path, controlPathPrefix) {
			control.ServeHTTP(writer, request)
		} else {
			s.serveRequest(writer, request)
		}
	})
}

func (s *Server) admitRequest() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.requests.Add(1)
	return true
}

// Close drops all connections and pending commits, and releases the directory.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	err := s.httpServer.Close()
	s.requests.Wait()
	return errors.Join(err, s.lock.Close())
}

// Endpoint returns http://HOST:PORT.
func (s *Server) Endpoint() string { return "http://" + s.listener.Addr().String() }

// createBucket creates the bucket unless it exists.
func (s *Server) createBucket(name string) error {
	if !isValidBucketName(name) {
		return errInvalidBucketName
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buckets[name] != nil {
		return nil
	}
	opened, err := openBucket(filepath.Join(s.options.Directory, bucketsDirectoryName, name), !s.options.DisableSync)
	if err != nil {
		return err
	}
	s.buckets[name] = opened
	return opened.syncDirectory(s.options.Directory)
}

func (s *Server) getBucket(name string) *bucket {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.buckets[name]
}

// SetFaults replaces all fault settings.
func (s *Server) SetFaults(faults Faults) error {
	if err := faults.Validate(); err != nil {
		return err
	}
	s.faults.Store(faults.clone())
	return nil
}

// GetFaults returns a copy of the fault settings.
func (s *Server) GetFaults() Faults { return *s.faults.Load().clone() }

func (s *Server) getBucketFaults(bucketName string) *Faults {
	faults := s.faults.Load()
	return cmp.Or(faults.Buckets[bucketName], faults)
}

// EmptyBucket deletes all objects of a bucket, as the loss of its zone would.
func (s *Server) EmptyBucket(name string) error {
	emptied := s.getBucket(name)
	if emptied == nil {
		return errNoSuchBucket
	}
	objects, _ := emptied.listObjects("", "", math.MaxInt)
	for _, object := range objects {
		if err := emptied.deleteObject(object.key, precondition{}); err != nil {
			return err
		}
	}
	return nil
}

func (f *Faults) clone() *Faults {
	cloned := *f
	cloned.UnknownOutcomes, cloned.Outages = slices.Clone(f.UnknownOutcomes), maps.Clone(f.Outages)
	cloned.WriteOutages, cloned.BucketSettings = maps.Clone(f.WriteOutages), maps.Clone(f.BucketSettings)
	cloned.Buckets = maps.Clone(f.Buckets)
	for name, faults := range f.Buckets {
		cloned.Buckets[name] = faults.clone()
	}
	return &cloned
}

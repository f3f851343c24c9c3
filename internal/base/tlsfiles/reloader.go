// Package tlsfiles loads and reloads the TLS files of members, the proxy and the tools.
package tlsfiles

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
)

// File is one TLS file. One with an empty Path is absent.
type File struct {
	Path    string
	Content []byte
}

// Files are those of one side of a connection.
type Files struct {
	Certificate, Key, TrustedCAs, Revocations File
}

// Reloader reads its files at each use and parses them when their content has changed, so a rotation
// needs no restart or signal. Its value is always the result of a parse that succeeded.
type Reloader[Value any] struct {
	parse  func(Files) (Value, error)
	logger *slog.Logger

	mutex     sync.Mutex
	files     Files
	value     Value
	isLoaded  bool
	lastError string
}

// NewReloader uses only the paths of files, and fails if they are not valid now. Calls of parse do not overlap.
func NewReloader[Value any](files Files, parse func(Files) (Value, error), logger *slog.Logger) (*Reloader[Value], error) {
	r := &Reloader[Value]{parse: parse, logger: logger, files: files}
	return r, r.reloadFiles()
}

// GetValue keeps the previous value while the files are invalid, as they
// are between the replacement of a certificate and that of its key.
func (r *Reloader[Value]) GetValue() Value {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.reloadFiles(); err == nil {
		r.lastError = ""
	} else if err.Error() != r.lastError {
		r.lastError = err.Error()
		r.logger.Warn("reloading the TLS files failed; the previous ones stay in use", "error", err)
	}
	return r.value
}

func (r *Reloader[Value]) reloadFiles() error {
	files, hasChanged := r.files, !r.isLoaded
	chains := []*File{&files.Certificate, &files.TrustedCAs}
	for _, file := range append(chains, &files.Key, &files.Revocations) {
		if file.Path == "" {
			continue
		}
		if info, err := os.Stat(file.Path); r.isLoaded && err == nil && !info.Mode().IsRegular() {
			continue // A pipe has its content only once.
		}
		content, err := os.ReadFile(file.Path)
		if err != nil {
			return err
		}
		// Editors on Windows add a byte order mark, which a concatenation of files can leave before any block.
		content = bytes.ReplaceAll(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\ufeff-----"), []byte("-----"))
		if bytes.Equal(content, file.Content) {
			continue
		}
		// A damaged chain or CA bundle must not replace a whole one. The first load accepts it, so that an upgraded member starts.
		if r.isLoaded && slices.Contains(chains, file) && hasIncompletePEMBlock(content) && !hasIncompletePEMBlock(file.Content) {
			return fmt.Errorf("%q has an incomplete or damaged PEM block", file.Path)
		}
		file.Content, hasChanged = content, true
	}
	if !hasChanged {
		return nil
	}
	value, err := r.parse(files)
	if err == nil {
		r.files, r.value, r.isLoaded = files, value, true
	}
	return err
}

// ParseKeyPair returns the certificate with its key.
func (f Files) ParseKeyPair() (tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(f.Certificate.Content, f.Key.Content)
	if err != nil {
		return certificate, fmt.Errorf("load certificate %q with key %q: %w", f.Certificate.Path, f.Key.Path, err)
	}
	return certificate, nil
}

// ParseTrustedCAs returns a pool with at least one CA.
func (f Files) ParseTrustedCAs() (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(f.TrustedCAs.Content) {
		return nil, fmt.Errorf("trusted CA file %q holds no PEM certificate", f.TrustedCAs.Path)
	}
	return pool, nil
}

// DecodePEM returns the bytes of each whole block.
func DecodePEM(content []byte) (blocks [][]byte) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	return blocks
}

// hasIncompletePEMBlock reports a block that pem.Decode skips, or a last line that ends within a begin marker.
func hasIncompletePEMBlock(content []byte) bool {
	beginMarker, beginCount := []byte("-----BEGIN "), 0
	for line := range bytes.Lines(content) {
		if bytes.HasPrefix(line, beginMarker) || bytes.HasPrefix(beginMarker, line) {
			beginCount++
		}
	}
	return beginCount > len(DecodePEM(content))
}

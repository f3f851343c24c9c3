package restbackend

import (
	"fmt"
	"net"
	"net/url"
	"strings"
)

// Endpoint is the base URL of a service. It has no query, and its path does not end in "/".
type Endpoint struct{ url.URL }

// ParseEndpoint parses http(s)://HOST[:PORT][/PATH].
func ParseEndpoint(text string) (Endpoint, error) {
	base, _, hasQuery := strings.Cut(text, "?") // A query may hold a signature, which must stay out of the error.
	parsed, err := url.Parse(strings.TrimRight(base, "/"))
	if err != nil || hasQuery || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return Endpoint{}, fmt.Errorf("endpoint %q must have the form http(s)://HOST[:PORT][/PATH], without a query", base)
	}
	return Endpoint{url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}}, nil
}

// BuildURL appends escapedPath, which starts with "/", and query.
func (e Endpoint) BuildURL(escapedPath string, query url.Values) *url.URL {
	path, err := url.PathUnescape(escapedPath)
	if err != nil {
		panic(err)
	}
	return &url.URL{Scheme: e.Scheme, Host: e.Host, Path: e.Path + path, RawPath: e.EscapedPath() + escapedPath, RawQuery: escapeSpaces(query.Encode())}
}

// CheckEncryption returns an error if a bearer token for e would cross a network as plain text.
func (e Endpoint) CheckEncryption() error {
	if e.Scheme == "https" || e.Hostname() == "localhost" || net.ParseIP(e.Hostname()).IsLoopback() {
		return nil
	}
	return fmt.Errorf("endpoint %s must use https, because requests carry an access token", &e.URL)
}

// EscapeSegment percent-encodes all but the unreserved characters of text.
func EscapeSegment(text string) string { return escapeSpaces(url.QueryEscape(text)) }

// EscapePath is EscapeSegment, except that it keeps "/".
func EscapePath(text string) string { return strings.ReplaceAll(EscapeSegment(text), "%2F", "/") }

func escapeSpaces(queryEscaped string) string { return strings.ReplaceAll(queryEscaped, "+", "%20") }

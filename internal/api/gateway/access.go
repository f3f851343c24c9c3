package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/gorilla/websocket"
)

const wildcard = "*"

// AccessControl keeps web pages from using a client port through their visitor's browser.
type AccessControl struct {
	// Origins are those of the pages that may do so, or "*". Unlike in etcd, empty allows none.
	Origins []string
	// Hosts are the values of the Host header that a request without TLS may have. Empty or "*" allows all.
	Hosts []string
}

// Validate names the fields as their flags do.
func (a AccessControl) Validate() error {
	for _, origin := range a.Origins {
		if parsed, err := url.Parse(origin); origin != wildcard && (err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host) {
			return fmt.Errorf("--cors: %q is neither * nor of the form SCHEME://HOST[:PORT]", origin)
		}
	}
	return nil
}

// Wrap also answers OPTIONS on any path, as etcd does. HAProxy's default health check is OPTIONS, so on
// /health and /readyz one that is no browser's preflight gets the answer of /readyz.
func (a AccessControl) Wrap(handler http.Handler) http.Handler {
	protection := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, origin := (&url.URL{Host: request.Host}).Hostname(), request.Header.Get("Origin")
		if request.TLS == nil && host != "" && len(a.Hosts) > 0 && !slices.Contains(a.Hosts, wildcard) && !slices.Contains(a.Hosts, host) {
			http.Error(writer, fmt.Sprintf("the Host header names %.100q, which is not in --host-whitelist", host), http.StatusMisdirectedRequest)
			return
		}
		if !a.allowOrigin(writer.Header(), origin) {
			checked := *request
			if websocket.IsWebSocketUpgrade(request) {
				checked.Method = http.MethodPost // It can write, although it is a GET.
			}
			if err := protection.Check(&checked); err != nil {
				http.Error(writer, err.Error()+" (--cors allows an origin)", http.StatusForbidden)
				return
			}
		}
		if request.Method == http.MethodOptions {
			if origin != "" || request.URL.Path != "/health" && request.URL.Path != "/readyz" {
				return
			}
			request = request.Clone(request.Context())
			request.Method, request.URL.Path = http.MethodGet, "/readyz"
		}
		handler.ServeHTTP(writer, request)
	})
}

// allowOrigin adds etcd's CORS headers if origin is allowed.
func (a AccessControl) allowOrigin(header http.Header, origin string) (isAllowed bool) {
	if slices.Contains(a.Origins, wildcard) {
		origin = wildcard
	} else if len(a.Origins) > 0 {
		header.Add("Vary", "Origin")
	}
	if isAllowed = slices.Contains(a.Origins, origin); isAllowed {
		header.Set("Access-Control-Allow-Methods", "POST, GET, OPTIONS, PUT, DELETE")
		header.Set("Access-Control-Allow-Origin", origin)
		header.Set("Access-Control-Allow-Headers", "accept, content-type, authorization")
	}
	return isAllowed
}

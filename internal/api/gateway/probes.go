package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// The etcd versions that the API matches. Kubernetes and Patroni select features by them.
const (
	EtcdVersion        = "3.7.4"
	EtcdClusterVersion = "3.7.0"
)

// Probes holds the conditions behind etcd's health endpoints. Each returns nil if it holds.
type Probes struct {
	CheckHealth func(*http.Request) error
	// These are the parts of /readyz. A nil one always holds.
	CheckSerializableRead, CheckLinearizableRead, CheckCorruption func(*http.Request) error
}

type namedCheck struct {
	name string
	run  func(*http.Request) error
}

// NewMux serves /version, /health, /livez and /readyz in etcd's formats.
func (p Probes) NewMux() *http.ServeMux {
	mux := http.NewServeMux()
	handleGet(mux, "/version", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", contentType)
		fmt.Fprintf(writer, `{"etcdserver":%q,"etcdcluster":%q,"storage":%[2]q}`, EtcdVersion, EtcdClusterVersion)
	})
	handleGet(mux, "/health", func(writer http.ResponseWriter, request *http.Request) {
		if err := p.CheckHealth(request); err != nil {
			body, _ := json.Marshal(map[string]string{"health": "false", "reason": err.Error()}) // Strings always encode.
			http.Error(writer, string(body), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprint(writer, `{"health":"true","reason":""}`)
	})
	handleChecks(mux, "/livez", []namedCheck{{"serializable_read", nil}})
	handleChecks(mux, "/readyz", []namedCheck{
		{"data_corruption", p.CheckCorruption}, {"serializable_read", p.CheckSerializableRead}, {"linearizable_read", p.CheckLinearizableRead}, {"non_learner", nil},
	})
	return mux
}

// handleGet also accepts HEAD, which etcd does not, because load balancers use it.
func handleGet(mux *http.ServeMux, path string, handler http.HandlerFunc) {
	mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			writer.Header().Set("Allow", http.MethodGet)
			http.Error(writer, "Method Not Allowed", http.StatusMethodNotAllowed)
			return
		}
		handler(writer, request)
	})
}

// handleChecks serves all checks at path, and each at a path below it.
func handleChecks(mux *http.ServeMux, path string, checks []namedCheck) {
	handleGet(mux, path, func(writer http.ResponseWriter, request *http.Request) {
		excluded := request.URL.Query()["exclude"]
		runChecks(writer, request, slices.DeleteFunc(slices.Clone(checks), func(check namedCheck) bool { return slices.Contains(excluded, check.name) }))
	})
	for _, check := range checks {
		handleGet(mux, path+"/"+check.name, func(writer http.ResponseWriter, request *http.Request) {
			runChecks(writer, request, []namedCheck{check})
		})
	}
}

func runChecks(writer http.ResponseWriter, request *http.Request, checks []namedCheck) {
	var report strings.Builder
	hasFailed := false
	for _, check := range checks {
		var err error
		if check.run != nil {
			err = check.run(request)
		}
		if err == nil {
			fmt.Fprintf(&report, "[+]%s ok\n", check.name)
		} else {
			fmt.Fprintf(&report, "[-]%s failed: %v\n", check.name, err)
			hasFailed = true
		}
	}
	if hasFailed {
		http.Error(writer, report.String(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if request.URL.Query().Has("verbose") {
		fmt.Fprint(writer, report.String())
	}
	fmt.Fprintln(writer, "ok")
}

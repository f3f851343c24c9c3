package devstore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// No bucket name contains an underscore, so these paths hide no object.
const (
	controlPathPrefix = "/_control/"
	faultsPath        = controlPathPrefix + "faults"
	objectsPathPrefix = controlPathPrefix + "objects/"
	// StatsPath serves Stats as JSON.
	StatsPath          = controlPathPrefix + "stats"
	maxControlBodySize = 1 << 20
)

func (s *Server) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+StatsPath, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, s.GetStats()) })
	mux.HandleFunc("GET "+faultsPath, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, s.GetFaults()) })
	mux.HandleFunc("PUT "+faultsPath, func(writer http.ResponseWriter, request *http.Request) {
		var faults Faults
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxControlBodySize))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&faults)
		if err == nil {
			err = s.SetFaults(faults)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writeJSON(writer, faults)
	})
	mux.HandleFunc("DELETE "+objectsPathPrefix+"{bucket}", func(writer http.ResponseWriter, request *http.Request) {
		if err := s.EmptyBucket(request.PathValue("bucket")); err != nil {
			http.Error(writer, err.Error(), convertError(err).status)
			return
		}
		writeJSON(writer, struct{}{})
	})
	return mux
}

func writeJSON(writer http.ResponseWriter, document any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(document) // It fails only if the client is gone.
}

// ControlClient controls a Server in another process.
type ControlClient struct {
	// Endpoint is the server's http://HOST:PORT.
	Endpoint string
}

// GetStats is Server.GetStats.
func (c ControlClient) GetStats(ctx context.Context) (stats Stats, err error) {
	err = c.call(ctx, http.MethodGet, StatsPath, nil, &stats)
	return stats, err
}

// GetFaults is Server.GetFaults.
func (c ControlClient) GetFaults(ctx context.Context) (faults Faults, err error) {
	err = c.call(ctx, http.MethodGet, faultsPath, nil, &faults)
	return faults, err
}

// SetFaults is Server.SetFaults.
func (c ControlClient) SetFaults(ctx context.Context, faults Faults) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPut, faultsPath, body, &Faults{})
}

// EmptyBucket is Server.EmptyBucket.
func (c ControlClient) EmptyBucket(ctx context.Context, name string) error {
	return c.call(ctx, http.MethodDelete, objectsPathPrefix+name, nil, &struct{}{})
}

func (c ControlClient) call(ctx context.Context, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.Endpoint+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBodySize))
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, bytes.TrimSpace(message))
	}
	return json.NewDecoder(response.Body).Decode(result)
}

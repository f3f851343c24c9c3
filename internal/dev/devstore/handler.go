package devstore

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	// maxTimeoutDuration ends an injected timeout whose client never gives up.
	maxTimeoutDuration = time.Minute
	outagePollInterval = 20 * time.Millisecond
)

// serveRequest runs one request to its plan. Delays count from the arrival, so the
// injected latency absorbs the upload and the disk time.
func (s *Server) serveRequest(httpWriter http.ResponseWriter, httpRequest *http.Request) {
	arrival := time.Now()
	request := parseRequest(httpRequest)
	writer := &countingWriter{ResponseWriter: httpWriter, status: http.StatusOK}
	faults := s.getBucketFaults(request.bucketName)
	plan := faults.samplePlan(request, &s.presetModel, scheduler.System{})
	outage := faults.getOutage(request)

	prepared := newAction(nil)
	if !plan.isDiscarded && outage == "" {
		prepared = s.prepareAction(request)
	}
	defer prepared.release()
	// An unread body would turn the response into a connection reset.
	_, _ = io.Copy(io.Discard, request.Body)

	var err error
	switch {
	case plan.isDiscarded || outage != "":
	case plan.commitDelay > plan.responseDelay:
		s.requests.Go(func() { _ = s.commitAt(arrival.Add(plan.commitDelay), prepared) })
	default:
		// As on S3, a complete request commits even if its client has left.
		err = s.commitAt(arrival.Add(plan.commitDelay), prepared)
	}
	s.sleepUntil(arrival.Add(plan.responseDelay))

	if faults.DateOffset != 0 {
		writer.Header().Set("Date", time.Now().Add(faults.DateOffset).UTC().Format(http.TimeFormat))
	}
	outage = cmp.Or(outage, s.getBucketFaults(request.bucketName).getOutage(request))
	switch failure := cmp.Or(outage, plan.failure); {
	case failure == FailureTimeout, failure == FailureReset:
		s.counters.record(request, string(failure), 0)
		if failure == FailureTimeout {
			s.withholdResponse(request, outage != "")
		}
		panic(http.ErrAbortHandler)
	case failure == FailureError:
		request.writeError(writer, errInjected)
	case plan.rejection != nil:
		request.writeError(writer, plan.rejection)
	case err != nil:
		request.writeError(writer, err)
	default:
		prepared.respond(writer)
	}
	s.counters.record(request, strconv.Itoa(writer.status), writer.byteCount)
}

func (s *Server) commitAt(commitTime time.Time, prepared action) error {
	s.sleepUntil(commitTime)
	if err := s.ctx.Err(); err != nil {
		prepared.discard()
		return err
	}
	return prepared.commit()
}

func (s *Server) sleepUntil(wakeTime time.Time) {
	if duration := time.Until(wakeTime); duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		defer startAlarm(duration)()
		select {
		case <-timer.C:
		case <-s.ctx.Done():
		}
	}
}

// withholdResponse returns when the client gives up or its outage ends.
func (s *Server) withholdResponse(request storeRequest, isOutage bool) {
	for start := time.Now(); time.Since(start) < maxTimeoutDuration; {
		select {
		case <-request.Context().Done():
			return
		case <-time.After(outagePollInterval):
		}
		if isOutage && s.getBucketFaults(request.bucketName).getOutage(request) == "" {
			return
		}
	}
}

type countingWriter struct {
	http.ResponseWriter
	status    int
	byteCount int64
}

func (w *countingWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// ReadFrom counts object bytes and keeps the sendfile path.
func (w *countingWriter) ReadFrom(source io.Reader) (int64, error) {
	count, err := io.Copy(w.ResponseWriter, source)
	w.byteCount += count
	return count, err
}

package restbackend

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// ResponseError is a response with a status of 300 or more.
type ResponseError struct {
	Status int
	// Code is the provider's error code. A response without one may come from a proxy.
	Code    string
	Message string
}

func (e *ResponseError) Error() string {
	firstLine, _, _ := strings.Cut(e.Message, "\n")
	return fmt.Sprintf("status %d, code %.100q: %.500q", e.Status, e.Code, firstLine)
}

// ClassifyStatus adds the error of package objectstore that the status means on every provider, which never says anything about
// an object. errAccessDenied is objectstore.ErrAccessDenied with the provider's remedy.
func (e *ResponseError) ClassifyStatus(errAccessDenied error) error {
	if limitErr := storehttp.FindLimitError(e.Status, e.Code); limitErr != nil {
		return e.WrapIn(limitErr)
	}
	switch e.Status {
	case http.StatusUnauthorized, http.StatusForbidden:
		return e.WrapIn(errAccessDenied)
	case http.StatusBadRequest:
		if e.Code == "" {
			return e
		}
		return e.WrapIn(objectstore.ErrRejected)
	case http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return e.WrapIn(objectstore.ErrRejected)
	case http.StatusConflict:
		return e.WrapIn(objectstore.ErrConflict)
	case http.StatusRequestedRangeNotSatisfiable:
		return e.WrapIn(storehttp.ErrRangeNotSatisfiable)
	case http.StatusTooManyRequests:
		return e.WrapIn(objectstore.ErrTooManyRequests)
	case http.StatusServiceUnavailable:
		return e.WrapIn(objectstore.ErrThrottled)
	case http.StatusInternalServerError:
		return e.WrapIn(objectstore.ErrInternal)
	default:
		return e
	}
}

// WrapIn returns an error that matches both class and e.
func (e *ResponseError) WrapIn(class error) error { return fmt.Errorf("%w: %w", class, e) }

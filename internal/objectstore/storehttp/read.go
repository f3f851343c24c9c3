package storehttp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// ErrRangeNotSatisfiable reports status 416: the object exists, and ends before the range.
var ErrRangeNotSatisfiable = errors.New("range starts after the end of the object")

// GetFunc sends one GET of an object, with rangeHeader as its Range unless that is empty. It returns a response only
// for a success, and ErrRangeNotSatisfiable for status 416. Its methods are the reads of objectstore.Store.
type GetFunc func(rangeHeader string) (*http.Response, error)

// ReadObject returns the whole object and the header of the response.
func (get GetFunc) ReadObject() ([]byte, http.Header, error) {
	response, err := get("")
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	// net/http fails a body that ends before its Content-Length.
	buffer := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
	if _, err := buffer.ReadFrom(response.Body); err != nil {
		return nil, nil, classifyBodyError(err, buffer.Len())
	}
	if err := get.confirmBodyEnd(response, buffer.Len()); err != nil {
		return nil, nil, err
	}
	return buffer.Bytes(), response.Header, nil
}

// ReadRange fills buffer, which is not empty, with the bytes at offset.
func (get GetFunc) ReadRange(offset int64, buffer []byte) error {
	byteRange := fmt.Sprintf("%d-%d", offset, offset+int64(len(buffer))-1)
	response, err := get("bytes=" + byteRange)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if actual := response.Header.Get("Content-Range"); !strings.HasPrefix(actual, "bytes "+byteRange+"/") {
		return fmt.Errorf("requested bytes %s, received Content-Range %q", byteRange, actual)
	}
	receivedBytes, err := io.ReadFull(response.Body, buffer)
	return classifyBodyError(err, receivedBytes)
}

// ReadPrefix returns the first maxBytes bytes, or all of a shorter object.
func (get GetFunc) ReadPrefix(maxBytes int) ([]byte, error) {
	response, err := get(fmt.Sprintf("bytes=0-%d", maxBytes-1))
	if errors.Is(err, ErrRangeNotSatisfiable) {
		return nil, nil // The object is empty.
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	prefix, err := io.ReadAll(io.LimitReader(response.Body, int64(maxBytes)))
	if err == nil && len(prefix) < maxBytes {
		return prefix, get.confirmBodyEnd(response, len(prefix))
	}
	return prefix, classifyBodyError(err, len(prefix))
}

// confirmBodyEnd checks that the object ends after receivedBytes, if only the close of the
// connection has ended the body of response. net/http cannot tell that from a cut response.
func (get GetFunc) confirmBodyEnd(response *http.Response, receivedBytes int) error {
	if response.ContentLength >= 0 || len(response.TransferEncoding) > 0 || response.ProtoMajor > 1 {
		return nil
	}
	next, err := get(fmt.Sprintf("bytes=%d-%[1]d", receivedBytes))
	if errors.Is(err, ErrRangeNotSatisfiable) {
		return nil
	} else if err != nil {
		return err
	}
	defer next.Body.Close()
	if receivedBytes == 0 && next.Header.Get("Content-Range") == "" {
		return nil // A server may ignore the range for an empty object.
	}
	return objectstore.TruncatedResponseError{ReceivedBytes: receivedBytes}
}

func classifyBodyError(err error, receivedBytes int) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return objectstore.TruncatedResponseError{ReceivedBytes: receivedBytes}
	}
	return err
}

package gcs

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

// These add the remedy on GCS to the errors of the contract.
var (
	errNoBucket     = fmt.Errorf("%w (create it, or correct --store or --gcs-endpoint)", objectstore.ErrNoBucket)
	errAccessDenied = fmt.Errorf("%w (the Google credentials need the role roles/storage.objectUser on the bucket, "+
		"and a VM needs an access scope that allows writes)", objectstore.ErrAccessDenied)
	errTokenRejected = fmt.Errorf("the Google %w", objectstore.ErrTokenRejected)
	errRapid         = fmt.Errorf("%w: a zonal bucket (Rapid storage) shows an object before its upload has finished; "+
		"use a regional or dual-region bucket", objectstore.ErrUnsupportedBucket)
)

var (
	// rateLimitCodes may have status 403.
	rateLimitCodes = []string{"rateLimitExceeded", "userRateLimitExceeded"}
	// retentionCodes have status 403, although no permission would help.
	retentionCodes = []string{"retentionPolicyNotMet", "objectUnderActiveHold"}
)

// parseError takes as the code the first reason of a JSON document, or the Code of an XML document.
func parseError(response restbackend.Document) *restbackend.ResponseError {
	var jsonDocument struct {
		Error struct {
			Message string
			Errors  []struct{ Reason string }
		}
	}
	if json.Unmarshal(response.Body, &jsonDocument) == nil && len(jsonDocument.Error.Errors) > 0 {
		return &restbackend.ResponseError{Status: response.Status, Code: jsonDocument.Error.Errors[0].Reason, Message: jsonDocument.Error.Message}
	}
	var xmlDocument struct {
		XMLName                xml.Name `xml:"Error"`
		Code, Message, Details string
	}
	if xml.Unmarshal(response.Body, &xmlDocument) == nil {
		return &restbackend.ResponseError{Status: response.Status, Code: xmlDocument.Code, Message: strings.TrimSpace(xmlDocument.Message + " " + xmlDocument.Details)}
	}
	return &restbackend.ResponseError{Status: response.Status, Message: strings.Join(strings.Fields(string(response.Body)), " ")}
}

// classifyFailure maps a response to the errors of package objectstore. The JSON API has one reason
// for a missing object and a missing bucket, which classifyBucketError and classifyObjectError resolve.
func (d *driver) classifyFailure(response restbackend.Document) error {
	failure := parseError(response)
	status, code := failure.Status, failure.Code
	if status == http.StatusUnauthorized || status == http.StatusForbidden {
		d.tokens.NoteRejection()
	}
	switch {
	case status == http.StatusNotFound && code == "NoSuchKey":
		return objectstore.ErrNotFound
	case code == "NoSuchBucket":
		return failure.WrapIn(errNoBucket)
	// The constraints of an organization policy fail with the same status, and some with the same reason.
	case status == http.StatusPreconditionFailed && code == "conditionNotMet" && !strings.Contains(failure.Message, "constraint"):
		return objectstore.ErrExists
	case status == http.StatusPreconditionFailed && code != "", slices.Contains(retentionCodes, code):
		return failure.WrapIn(objectstore.ErrRejected)
	case status == http.StatusUnauthorized && code != "":
		return failure.WrapIn(errTokenRejected)
	case status == http.StatusForbidden && slices.Contains(rateLimitCodes, code):
		return failure.WrapIn(objectstore.ErrThrottled)
	case status == http.StatusBadRequest && strings.Contains(strings.ToUpper(failure.Message), "CRC32C"): // The body was damaged in transit.
		return failure
	default:
		return failure.ClassifyStatus(errAccessDenied)
	}
}

// findAmbiguousNotFound returns the status 404 in err that may refer to an object or to its bucket, or nil.
// It has the code of the JSON API, or no code if it is fake-gcs-server's answer to a read.
func findAmbiguousNotFound(err error) *restbackend.ResponseError {
	failure, isResponse := errors.AsType[*restbackend.ResponseError](err)
	if isResponse && failure.Status == http.StatusNotFound && (failure.Code == "notFound" || failure.Code == "" && failure.Message == "Not Found") {
		return failure
	}
	return nil
}

// classifyBucketError is for a request that needs no existing object.
func classifyBucketError(err error) error {
	if failure := findAmbiguousNotFound(err); failure != nil && failure.Code != "" {
		return failure.WrapIn(errNoBucket)
	}
	return err
}

// classifyObjectError is for a request that needs the object called name. Unless an ambiguous 404 names that object, a listing decides.
func (d *driver) classifyObjectError(ctx context.Context, name string, err error) error {
	failure := findAmbiguousNotFound(err)
	if failure == nil {
		return err
	} else if failure.Message == "No such object: "+d.bucket+"/"+name {
		return objectstore.ErrNotFound
	}
	page, listErr := d.ListObjects(ctx, restbackend.ListQuery{Prefix: name, MaxCount: 1})
	if listErr != nil {
		return listErr
	} else if len(page.Objects) == 0 && page.NextToken == "" || len(page.Objects) > 0 && page.Objects[0].Key > name {
		return objectstore.ErrNotFound
	}
	return err
}

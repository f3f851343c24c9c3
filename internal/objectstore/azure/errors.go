package azure

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

const errorCodeHeader = "X-Ms-Error-Code"

// These add the remedy on Azure to the errors of the contract.
var (
	errNoContainer  = fmt.Errorf("%w (create the container, or correct --store or --azure-endpoint)", objectstore.ErrNoBucket)
	errAccessDenied = fmt.Errorf("%w (the Azure identity needs the role Storage Blob Data Contributor on the container, a shared access "+
		"signature the permissions rwdl, and the account's firewall must admit this host)", objectstore.ErrAccessDenied)
	errNotAuthenticated = fmt.Errorf("%w (the Azure account key or shared access signature is wrong or expired)", objectstore.ErrAccessDenied)
	errTokenRejected    = fmt.Errorf("the Azure %w", objectstore.ErrTokenRejected)
	errHierarchical     = fmt.Errorf("%w: an account with a hierarchical namespace (Data Lake Storage) lists directories, and not in byte order; "+
		"use an account with a flat namespace", objectstore.ErrUnsupportedBucket)
)

// parseError returns, for a copy whose source cannot be read, the code of that read.
func parseError(response restbackend.Document) *restbackend.ResponseError {
	var document struct{ Code, Message, CopySourceErrorCode string }
	_ = xml.Unmarshal(response.Body, &document) // A proxy sends any body.
	code := cmp.Or(response.Header.Get("X-Ms-Copy-Source-Error-Code"), document.CopySourceErrorCode, response.Header.Get(errorCodeHeader), document.Code)
	return &restbackend.ResponseError{Status: response.Status, Code: code, Message: document.Message}
}

// classifyFailure maps a response to the errors of package objectstore. Only a code says anything about a blob:
// a lease, an immutability policy and the archive tier also give status 409 or 412, and a proxy 404.
func (d *driver) classifyFailure(response restbackend.Document) error {
	failure := parseError(response)
	status, code := failure.Status, failure.Code
	if status == http.StatusUnauthorized || status == http.StatusForbidden {
		d.authorizer.noteRejection()
	}
	switch {
	case status == http.StatusNotFound && code == "BlobNotFound":
		return objectstore.ErrNotFound
	case status == http.StatusConflict && code == "BlobAlreadyExists", status == http.StatusPreconditionFailed && code == "ConditionNotMet":
		return objectstore.ErrExists
	case code == "ContainerNotFound", code == "ContainerBeingDeleted":
		return failure.WrapIn(errNoContainer)
	case code == "OperationTimedOut": // It has status 500, but means that the partition is overloaded.
		return failure.WrapIn(objectstore.ErrThrottled)
	case status == http.StatusUnauthorized && code == "InvalidAuthenticationInfo":
		return failure.WrapIn(errTokenRejected)
	case code == "AuthenticationFailed":
		return failure.WrapIn(errNotAuthenticated)
	case code == "Md5Mismatch": // The body was damaged in transit.
		return failure
	case code != "" && (status == http.StatusConflict || status == http.StatusPreconditionFailed), code == "CannotVerifyCopySource" && status == http.StatusNotFound:
		return failure.WrapIn(objectstore.ErrRejected)
	default:
		return failure.ClassifyStatus(errAccessDenied)
	}
}

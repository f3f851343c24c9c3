package objectstore

import (
	"errors"
	"fmt"
	"io"
)

var (
	// ErrNotFound reports that the key was vacant at some moment during the request.
	ErrNotFound = errors.New("object does not exist")
	// ErrExists reports that Create found the key occupied, possibly by an
	// earlier attempt of the same caller.
	ErrExists = errors.New("object already exists")
	// ErrModified reports that Replace found another version, or no object.
	ErrModified = errors.New("object does not have the expected version")
	// ErrConflict reports that a Create overlapped another write of its key, which may or may not succeed.
	ErrConflict = errors.New("a concurrent request is writing the object")
	// ErrThrottled reports that the store asked for a lower request rate.
	ErrThrottled = errors.New("object store is throttling requests")
	// ErrInternal reports that the store received the request and failed to execute it.
	ErrInternal = errors.New("object store reports an internal error")
	// ErrTooManyRequests matches both ErrThrottled and ErrConflict: only the caller knows whether another write of the key was under way.
	ErrTooManyRequests = fmt.Errorf("%w, or %w", ErrThrottled, ErrConflict)
)

var (
	// ErrTokenRejected is worth a retry only because that may get new credentials.
	ErrTokenRejected = errors.New("session token is expired or invalid (renew the credentials)")
	// ErrFull reports a write that exceeds a quota or the capacity. Reads and deletions still work, and an empty write may.
	ErrFull = errors.New("the bucket is full (raise its quota or the store's capacity; running members free what is older than the recovery window)")
	// ErrUnavailable reports that all attempts of a request ended without a definite answer.
	ErrUnavailable = errors.New("object store is unavailable")
)

// Waiting does not fix these errors. A back end adds its provider's remedy.
var (
	// ErrNoBucket reports that the bucket is missing, which says nothing about any key.
	ErrNoBucket = errors.New("bucket does not exist")
	// ErrWrongRegion reports that the bucket is elsewhere.
	ErrWrongRegion = errors.New("bucket is in another region")
	// ErrAccessDenied reports that the store refused the credentials or the operation.
	ErrAccessDenied = errors.New("access denied")
	// ErrRejected reports that the store will never accept the request, for example because its KMS key is disabled.
	ErrRejected = errors.New("object store rejects the request")
	// ErrTooLarge is an ErrRejected for the size of a request.
	ErrTooLarge = fmt.Errorf("%w as too large (the store and each gateway in front of it must accept bodies of %d MiB)", ErrRejected, MaxObjectBytes>>20)
	// ErrCopyUnsupported reports that the back end, the server or its policy does not permit Store.Copy.
	ErrCopyUnsupported = errors.New("object store refuses a server-side copy")
	// ErrUnsafeLifecycle reports a lifecycle rule that would take objects of the cluster away.
	ErrUnsafeLifecycle = errors.New("the bucket's lifecycle configuration would destroy the cluster (exclude the prefix from the rule, or choose another prefix)")
	// ErrNotDurable reports a server that acknowledges a write before it is on the disk, unless its operator has prevented that.
	ErrNotDurable = errors.New("a power loss of the object store can lose acknowledged writes")
	// ErrUnsupportedBucket reports a type of bucket that cannot hold a cluster.
	ErrUnsupportedBucket = errors.New("this type of bucket is not supported")
)

// PartialDeleteError reports a Store.Delete that has removed all of its keys except perhaps FailedKeys.
type PartialDeleteError struct {
	FailedKeys []string
	// Err is the first failure.
	Err error
}

func (e *PartialDeleteError) Error() string { return e.Err.Error() }

func (e *PartialDeleteError) Unwrap() error { return e.Err }

// TruncatedResponseError reports a body that ended before its Content-Length. The link may have failed,
// but MinIO and SeaweedFS also end a response at data that fails their own checksum.
type TruncatedResponseError struct{ ReceivedBytes int }

func (e TruncatedResponseError) Error() string {
	return fmt.Sprintf("%v after %d bytes", io.ErrUnexpectedEOF, e.ReceivedBytes)
}

func (TruncatedResponseError) Unwrap() error { return io.ErrUnexpectedEOF }

// MayBeUnreadable reports whether a store fails the read of an unreadable object with an error like err.
func MayBeUnreadable(err error) bool {
	return errors.Is(err, ErrInternal) || err != nil && errors.As(err, new(TruncatedResponseError))
}

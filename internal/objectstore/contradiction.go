package objectstore

import "fmt"

// ContradictionError reports that the store contradicts itself, or what the
// member has already read from it. The member must stop answering and delete
// nothing, because its local state may be the last correct copy.
type ContradictionError struct {
	// Key names the object at fault, relative to the prefix.
	Key string
	// Evidence completes the sentence that starts with the key, such as "is missing, but position 143 is committed".
	Evidence string
	// IsUnreadable is set if the object is missing or cannot be decoded, and no
	// other content has taken its place. A checkpoint can then replace a log entry.
	IsUnreadable bool
}

func (e *ContradictionError) Error() string {
	return fmt.Sprintf("the store contradicts itself: %s %s", e.Key, e.Evidence)
}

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
}

func (e *ContradictionError) Error() string {
	return fmt.Sprintf("the store contradicts itself: %s %s", e.Key, e.Evidence)
}

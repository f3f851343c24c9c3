package retry

import "errors"

// IgnoreUnreadable is for work that is repeated later, or that is safe without the object.
func IgnoreUnreadable(err error) error {
	if errors.Is(err, ErrUnreadable) {
		return nil
	}
	return err
}

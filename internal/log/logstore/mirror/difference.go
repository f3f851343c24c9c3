package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// A late PUT of an earlier user of the tail's prefix leaves an object that is no copy of the head's. The tail decides, so
// the head must never become the survivor of such a chain. Whoever finds the difference therefore names the tail first.
// A tombstone or a damaged object decides nothing, and is no reason to give up the head's copy.

// ErrCopiesDiffer accompanies objectstore.ErrExists if the head has accepted a claim, and the tail holds other bytes.
var ErrCopiesDiffer = errors.New("the log stores hold different objects")

// createCopy sends body, which the head holds at key, to the tail. If that holds other bytes, it fails the chain over and returns ErrCopiesDiffer.
func (c *chain) createCopy(ctx context.Context, key string, body []byte) error {
	createErr := c.getTail().createObject(ctx, key, body)
	if errors.Is(createErr, objectstore.ErrTooLarge) {
		// The entry is in the head, so a failover may yet decide it.
		return fmt.Errorf("copy of %d bytes: %s", len(body), createErr.Error())
	} else if !errors.Is(createErr, objectstore.ErrExists) {
		return createErr
	}
	switch stored, err := c.getTail().getObject(ctx, key); {
	case errors.Is(err, objectstore.ErrNotFound):
		return fmt.Errorf("%s was deleted from log store %s during its copy", key, c.Tail.URL)
	case err != nil:
		return err
	case bytes.Equal(stored, body) || len(body) == 0 || !logformat.HasValidChecksum(stored):
		return createErr
	}
	return c.failOverToTail(ctx, key)
}

// mayBeStray reports whether the tail's body is another cluster's, or disagrees with probe, which is nil while it is pending.
// Only that shows a late PUT of this cluster from before a move away and back.
func (c *chain) mayBeStray(body []byte, probe *headProbe) bool {
	isDifferent := probe != nil && c.store.config.Role != RoleReader &&
		(errors.Is(probe.err, objectstore.ErrNotFound) || probe.err == nil && !bytes.HasPrefix(body, probe.header))
	return (isDifferent || logformat.IsForeign(body, c.store.config.Identity.ClusterID)) && logformat.HasValidChecksum(body)
}

// confirmStray follows a read that has returned body. It returns nil once the head has that too, or else repeats read in the survivor.
func (c *chain) confirmStray(ctx context.Context, key string, body []byte, read request) error {
	return c.execute(ctx, checkAtOnce, func(ctx context.Context) (bool, error) {
		if c.store.config.Role == RoleReader {
			return false, nil
		}
		stored, err := c.getHead().getObject(ctx, key)
		if errors.Is(err, objectstore.ErrNotFound) {
			if err = c.getHead().createObject(ctx, key, body); errors.Is(err, objectstore.ErrExists) {
				err = fmt.Errorf("%s was claimed in log store %s during its comparison", key, c.Head.URL)
			}
		}
		if err != nil || len(stored) == 0 || bytes.Equal(stored, body) {
			return true, err
		}
		return false, c.failOverToTail(ctx, key)
	}, func(ctx context.Context, sole link) error { return sole.sendUnlessLost(ctx, read) })
}

// failOverToTail returns ErrCopiesDiffer once the chain has a survivor. That is the head if the register named it before.
func (c *chain) failOverToTail(ctx context.Context, key string) error {
	if err := c.getTail().confirmMarker(ctx, checkAtOnce); err != nil {
		return err
	}
	// A failover that this process has missed is the usual cause.
	if err := c.readRegister(ctx); err != nil {
		return err
	} else if c.getSole() != nil {
		return errFailedOver
	}
	c.store.logger.Warn("ending the mirror, because its log stores hold different objects", "key", key, "head", c.Head.URL, "tail", c.Tail.URL)
	if err := c.proposeSurvivor(ctx, tailIndex, 0); err != nil {
		return err
	}
	return ErrCopiesDiffer
}

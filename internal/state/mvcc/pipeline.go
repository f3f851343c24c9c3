package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// spillPipeline overlaps the three steps of a large range deletion, during which
// every other write waits: the scan, the insertion into Pebble, and the update
// of the head cache.
//
// Changes in the pipeline are neither pending nor in Pebble, so the batch cannot
// read them. It does not need to: the scan reads the revision before the
// deletion, visits each key once, and calls wait before any other operation.
// Rows reach Pebble in order, and before their heads, as in Batch.spill.
type spillPipeline struct {
	store *Store
	// Each group runs one task at a time. Only a task of rowTask starts one of headTask.
	rowTask, headTask errgroup.Group
}

// submit takes ownership of rows and changes. It waits until the previous rows are applied.
func (p *spillPipeline) submit(rows *pebble.Batch, changes []keyVersion) error {
	if err := p.rowTask.Wait(); err != nil {
		return errors.Join(err, rows.Close())
	}
	p.rowTask.Go(func() error {
		if err := errors.Join(p.store.applyRows(rows), rows.Close(), p.headTask.Wait()); err != nil {
			return err
		}
		p.headTask.Go(func() error {
			p.store.updateHeads(changes)
			return nil
		})
		return nil
	})
	if p.store.options.Deterministic {
		return p.wait()
	}
	return nil
}

// wait returns when the pipeline is empty.
func (p *spillPipeline) wait() error { return errors.Join(p.rowTask.Wait(), p.headTask.Wait()) }

package state

import (
	"errors"
	"fmt"
)

// OpenReadOnly opens the existing state in options.Directory for reading,
// whichever cluster it belongs to. It ignores options.ClusterID.
func OpenReadOnly(options Options) (*Machine, error) {
	store, err := openStore(options, true)
	if err != nil {
		return nil, err
	}
	m := &Machine{options: options, store: store, scanSlots: newScanSlots()}
	if err = m.adoptClusterID(); err == nil {
		err = m.load()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open state in %s: %w", options.Directory, err), store.Close())
	}
	return m, nil
}

func (m *Machine) adoptClusterID() error {
	view, err := m.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	var stored progress
	_, err = readRecord(view, []byte{prefixProgress}, stored.decodeProgress)
	m.options.ClusterID = stored.clusterID
	return err
}

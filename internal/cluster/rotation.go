package cluster

import (
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// ReplacePeerCA stores the identity of clusterID with a new CA. Of concurrent calls the last one wins.
func ReplacePeerCA(ctx context.Context, store objectstore.Store, clusterID uint64) error {
	identity, err := Load(ctx, store)
	if err != nil {
		return err
	}
	if identity.ClusterID != clusterID {
		return fmt.Errorf("%s names cluster %x, expected %x", IdentityKey, identity.ClusterID, clusterID)
	}
	if identity.PeerCA, err = newAuthority(); err != nil {
		return err
	}
	body, err := identityObject{Identity: identity}.encode()
	if err != nil {
		return err
	}
	return objectstore.Retry(ctx, func(ctx context.Context) error { return store.Put(ctx, IdentityKey, body) })
}

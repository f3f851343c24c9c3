package cluster

import (
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// ReplacePeerCA stores the identity of clusterID with a new CA. Of concurrent calls the last one wins.
func ReplacePeerCA(ctx context.Context, store objectstore.Backend, clusterID uint64) error {
	authority, err := newAuthority()
	if err != nil {
		return err
	}
	// Each attempt reads the identity again, because the prefix may have been given to another cluster during an outage.
	return retry.DoBounded(ctx, func(ctx context.Context) error {
		return store.ReplaceObject(ctx, IdentityKey, func(body []byte) ([]byte, error) {
			body, err := replaceAuthority(body, clusterID, authority)
			if err != nil {
				return nil, retry.MarkPermanent(err)
			}
			return body, nil
		})
	})
}

func replaceAuthority(body []byte, clusterID uint64, authority Authority) ([]byte, error) {
	identity, err := decodeIdentity(body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", IdentityKey, err)
	}
	if identity.ClusterID != clusterID {
		return nil, fmt.Errorf("%s names cluster %x, expected %x", IdentityKey, identity.ClusterID, clusterID)
	}
	identity.PeerCA = authority
	return identityObject{Identity: identity}.encode()
}

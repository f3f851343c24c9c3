package cluster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestInitializeRefusesDirectoryOfAnotherCluster(t *testing.T) {
	server := teststore.Start(t, teststore.Devstore)
	initializePrefix := func(prefix string) error {
		return cluster.Initialize(t.Context(), server.Open(t, "s3://tailrace/"+prefix), generateIdentity(t))
	}
	require.NoError(t, initializePrefix("log/outer"))
	assert.ErrorContains(t, initializePrefix("log/outer/retired/inner"), "inside a directory of another cluster")
	assert.ErrorContains(t, initializePrefix("log/outer/log"), "inside a directory of another cluster")
	assert.NoError(t, initializePrefix("log/outer/inner"))
}

func TestSelfTestObjectsDoNotHideForeignObjects(t *testing.T) {
	store := openStore(t)
	for index := range 200 {
		require.NoError(t, store.Put(t.Context(), objectstore.FormatSelfTestKey(fmt.Sprint(index)), nil))
	}
	require.NoError(t, cluster.CheckVacant(t.Context(), store))
	require.NoError(t, store.Put(t.Context(), "staging/"+cluster.IdentityKey, nil))
	assert.ErrorIs(t, cluster.CheckVacant(t.Context(), store), cluster.ErrPrefixNotEmpty)
}

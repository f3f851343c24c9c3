package undo_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestToolsRefuseEndpointsOfTwoClusters(t *testing.T) {
	t.Parallel()
	own, other := newFixture(t, testcluster.Options{MemberCount: 1}), newFixture(t, testcluster.Options{MemberCount: 1})
	for _, value := range []string{"first", "second"} {
		own.putKey("key", "own "+value)
		other.putKey("key", "other "+value)
	}
	endpoints := own.formatEndpointsFlag() + "," + other.Endpoints()[0]
	for _, arguments := range [][]string{
		{"revert", "key", "--revision=2", "--yes"},
		{"history", "key"},
		{"settings", "--history-retention=1h"},
		{"rotate-keys"},
		{"export", "--to-endpoints=" + other.Endpoints()[0]},
	} {
		_, err := runCommand(t, own.Store, append(arguments, endpoints)...)
		assert.ErrorContains(t, err, "the endpoints reach two clusters", arguments[0])
	}
	assert.Equal(t, map[string]string{"key": "own second"}, own.readValues("key"))
	assert.Equal(t, map[string]string{"key": "other second"}, other.readValues("key"))
}

package state

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// A decoded command shares the memory of its batch, and watchers keep events for long.
func TestEventsDoNotKeepTheMemoryOfTheirCommands(t *testing.T) {
	for name, requests := range map[string][]any{
		"overwrite":         {commandtest.NewPut("a", "first", 0), commandtest.NewPut("a", "second", 0)},
		"empty value":       {commandtest.NewPut("a", "", 0)},
		"deletion":          {commandtest.NewDelete("a", "")},
		"deferred deletion": {commandtest.NewDelete("a", "z")},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessAtVersion(t, command.FeatureVersion)
			h.updateSettings(func(settings *command.Settings) { settings.DeferredDeletionKeys = 2 })
			for key := 'a'; key < 'z'; key++ {
				h.requireApplied(newPutCommand(string(key), "value", 0))
			}
			var commands []command.Command
			var records []weak.Pointer[byte]
			for _, request := range requests {
				txn := commandtest.NewTxn(request)
				txn.Failure = commandtest.NewOperations(commandtest.NewPut("unused", string(make([]byte, 1<<20)), 0))
				record := command.Encode(command.Command{Txn: txn})
				commands, records = append(commands, testassert.RequireOK(command.Decode(record))(t)), append(records, weak.Make(&record[0]))
			}
			h.requireApplied(commands...)
			events := h.applied.Events
			h.requireApplied(newPutCommand("z", "", 0), newPutCommand("z", "", 0)) // A reused buffer refers to the last key.
			runtime.GC()
			for _, record := range records {
				require.Nil(t, record.Value())
			}
			require.Len(t, events, len(requests))
		})
	}
}

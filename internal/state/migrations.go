package state

import (
	"iter"

	"github.com/nilvane/tailrace/internal/state/command"
)

// migration converts data that was stored below featureVersion to the rules of that version.
// Data reaches a version by a raise or by a restore, and both must leave the same logical state.
type migration struct {
	featureVersion uint64
	// migrateState runs in the Settings command that raises the version, under the old settings.
	// It is an apply rule: it cannot change after a release, and its work must be bounded.
	migrateState func(*applier) error
	// migrateContents runs in Create, before anything is written. It is nil if Contents carry none of the data.
	migrateContents func(*Summary)
}

// migrations is in order of feature version.
var migrations = []migration{
	{
		// Only an import by release 0.1.0 has stored permissions with an empty key.
		featureVersion: 4,
		migrateState: func(a *applier) error {
			a.storeAuth(a.auth.RevokeEmptyKeyPermissions())
			return nil
		},
		migrateContents: func(summary *Summary) { summary.Auth, _ = summary.Auth.RevokeEmptyKeyPermissions() },
	},
}

// selectMigrations yields the migrations that lead from oldVersion to newVersion.
func selectMigrations(oldVersion, newVersion uint64) iter.Seq[migration] {
	return func(yield func(migration) bool) {
		for _, m := range migrations {
			if oldVersion < m.featureVersion && m.featureVersion <= newVersion && !yield(m) {
				return
			}
		}
	}
}

func (a *applier) migrateState(next *command.Settings) error {
	for m := range selectMigrations(a.settings.FeatureVersion, next.FeatureVersion) {
		if err := m.migrateState(a); err != nil {
			return err
		}
	}
	return nil
}

// Migrate returns the summary with the data that Create stores under next.
func (s Summary) Migrate(next *command.Settings) Summary {
	for m := range selectMigrations(s.Settings.FeatureVersion, next.FeatureVersion) {
		if m.migrateContents != nil {
			m.migrateContents(&s)
		}
	}
	return s
}

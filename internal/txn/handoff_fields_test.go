package txn

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// otherContextFields says for each field of a transaction outside handedOffState why the next leader can do without a copy.
var otherContextFields = map[string]string{
	"Link":                 "registration sets it",
	"Owner":                "the ID, the priority and the locks are exported",
	"state":                "it follows from abortCause, and a transaction with a record is not exported",
	"spilledBytes":         "restoreIntents sets it",
	"isInherited":          "the import sets it",
	"accountedBytes":       "recordChange sets it",
	"creationTime":         "it only delays a switch",
	"export":               "it describes this leader's handoff",
	"timeline":             "only diagnostics use it",
	"abortLimit":           "it only words an error",
	"coordinatorQueryTime": "it only paces queries",
	"timing":               "it only orders lock conflicts",
	"isCommitted":          "it follows a record",
	"isOutcomeScheduled":   "it follows a record",
	"record":               "it follows a record",
	"isSpilling":           "the resent request repeats the spill",
	"call":                 "the client resends it",
	"read":                 "the resent request starts again",
	"wait":                 "the resent request starts again",
	"commit":               "the resent request starts again",
	"snapshotWaiters":      "their clients resend them",
}

func TestEveryContextFieldIsHandedOffOrTransient(t *testing.T) {
	var names []string
	for field := range reflect.TypeFor[transaction]().Fields() {
		if field.Type != reflect.TypeFor[handedOffState]() {
			names = append(names, field.Name)
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(otherContextFields)), names, "put a new field in handedOffState, or its reason in otherContextFields")
}

// listZeroFields returns the fields of value that are zero, including those of the nested structs of this package.
func listZeroFields(value reflect.Value) (names []string) {
	for field, content := range value.Fields() {
		if field.Type.Kind() == reflect.Struct && field.Type.PkgPath() == value.Type().PkgPath() {
			names = append(names, listZeroFields(content)...)
		} else if content.IsZero() {
			names = append(names, field.Name)
		}
	}
	return names
}

func TestHandoffCarriesEveryFieldOfHandedOffState(t *testing.T) {
	for name, changeLeader := range leaderChanges {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			txn, statement := f.beginInSession(1), newRangeDelete("a", "b", 0)
			statement.Mutations = []*api.Mutation{newPut("key", "value")}
			txn.execute(statement)
			c := txn.getTransaction()
			c.isIDListed, c.abortCause = true, api.AbortCause_ABORT_CAUSE_CONFLICT
			require.Empty(t, listZeroFields(reflect.ValueOf(c.handedOffState)), "this test must set each field")

			expected, expectedWrites, expectedPage := c.handedOffState, c.writes.List(), api.MustMarshal(c.effects.deletedPage)
			changeLeader(f)
			actual := txn.getTransaction().handedOffState
			require.Len(t, actual.writes.List(), len(expectedWrites))
			require.Equal(t, expectedPage, api.MustMarshal(actual.effects.deletedPage))
			actual.writes, actual.effects.deletedPage = expected.writes, expected.effects.deletedPage
			require.Equal(t, expected, actual)
		})
	}
}

package indexset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSetMatchesMap(t *testing.T) {
	type member struct{ Link }
	rapid.Check(t, func(t *rapid.T) {
		var set Set[*member]
		members, expected := make([]member, 5), make(map[*member]bool)
		for _, index := range rapid.SliceOf(rapid.IntRange(0, len(members)-1)).Draw(t, "indexes") {
			if changed := &members[index]; rapid.Bool().Draw(t, "isAdded") {
				set.Add(changed)
				expected[changed] = true
			} else {
				set.Remove(changed)
				delete(expected, changed)
			}
			if set.Len() != len(expected) || members[index].IsLinked() != expected[&members[index]] ||
				slices.ContainsFunc(set.Members(), func(m *member) bool { return !expected[m] }) {
				t.Fatalf("members are %v, expected %v", set.Members(), expected)
			}
		}
	})
}

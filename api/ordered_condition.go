package api

import "slices"

// orderedConditionKinds holds the MutationKind of each ConditionKind, by index.
var orderedConditionKinds = []MutationKind{
	ConditionKind_CONDITION_KIND_ABSENT:  MutationKind_MUTATION_KIND_REQUIRE_ABSENT,
	ConditionKind_CONDITION_KIND_PRESENT: MutationKind_MUTATION_KIND_REQUIRE_PRESENT,
	ConditionKind_CONDITION_KIND_EQUAL:   MutationKind_MUTATION_KIND_REQUIRE_EQUAL,
}

// ConvertToMutation returns the entry of Commit.Mutations that checks c after the
// entries before it.
func (c *Condition) ConvertToMutation() *Mutation {
	return &Mutation{Kind: orderedConditionKinds[c.Kind], Key: c.Key, Value: c.Value}
}

// GetCondition is the inverse of ConvertToMutation. It returns nil if m is a write.
func (m *Mutation) GetCondition() *Condition {
	index := slices.Index(orderedConditionKinds, m.Kind)
	if index < 0 {
		return nil
	}
	return &Condition{Kind: ConditionKind(index), Key: m.Key, Value: m.Value}
}

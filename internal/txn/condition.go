package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// checkConditions reports whether all conditions of commit hold. Otherwise it has aborted
// c, or has read a step's bytes and continues in the next turn. c holds the locks of the
// conditions, so their values do not change in between.
func (m *Manager) checkConditions(c *context, commit *api.Commit) bool {
	conditions, isSorted := c.uncheckedConditions, c.uncheckedConditions != nil
	if !isSorted {
		conditions = commit.Conditions
	}
	meter := m.partition.StartMeter()
	var value *api.Value
	for index, condition := range conditions {
		if index == 0 || !bytes.Equal(condition.Key, conditions[index-1].Key) {
			if meter.GetBytes() >= m.Settings.StepBytes {
				if c.uncheckedConditions = conditions[index:]; !isSorted {
					// Each remaining key is then read once.
					c.uncheckedConditions = slices.SortedFunc(slices.Values(conditions[index:]), compareConditionKeys)
				}
				m.scheduleNextStep(c)
				return false
			}
			value = m.readKey(c, condition.Key)
		}
		if !isSatisfied(condition, value) {
			m.logOutcome(c, newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, condition.Key))
			return false
		}
	}
	return true
}

func compareConditionKeys(a, b *api.Condition) int { return bytes.Compare(a.Key, b.Key) }

func isSatisfied(condition *api.Condition, value *api.Value) bool {
	switch condition.Kind {
	case api.ConditionKind_CONDITION_KIND_ABSENT:
		return !value.Found
	case api.ConditionKind_CONDITION_KIND_PRESENT:
		return value.Found
	default:
		return value.Found && bytes.Equal(value.Value, condition.Value)
	}
}

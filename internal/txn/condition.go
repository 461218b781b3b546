package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// checkConditions reports whether all conditions of commit hold. Otherwise it has aborted
// c, or has read a step's bytes and continues in the next turn. c holds the locks of the
// conditions, so their values do not change in between.
func (m *Manager) checkConditions(c *transaction, commit *api.Commit) bool {
	conditions, isSorted := c.commit.uncheckedConditions, c.commit.uncheckedConditions != nil
	if !isSorted {
		conditions = commit.Conditions
	}
	meter := m.partition.Rows.StartMeter()
	var value *api.Value
	for index, condition := range conditions {
		if index == 0 || !bytes.Equal(condition.Key, conditions[index-1].Key) {
			if meter.GetBytes() >= m.Settings.StepBytes {
				if c.commit.uncheckedConditions = conditions[index:]; !isSorted {
					// Each remaining key is then read once.
					c.commit.uncheckedConditions = slices.SortedFunc(slices.Values(conditions[index:]), compareConditionKeys)
				}
				m.prefetchConditions(c)
				return false
			}
			value = m.rows.readKey(c, condition.Key)
		}
		if !isSatisfied(condition, value) {
			m.logOutcome(c, newKeyAbort(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED, condition.Key))
			return false
		}
	}
	return true
}

// prefetchConditions schedules the next step of the conditions of c, after a job has loaded its cold rows.
func (m *Manager) prefetchConditions(c *transaction) {
	var prober storage.Prober
	prober.Start(m.partition, m.Settings.StepBytes)
	for index := 0; index < len(c.commit.uncheckedConditions) && !prober.IsExhausted(); index++ {
		prober.ProbeKey(c.commit.uncheckedConditions[index].Key, true)
	}
	job := prober.Finish()
	if job == nil {
		m.scheduleNextStep(c)
		return
	}
	repeat := m.newRepetition(c)
	m.addBackgroundJob(job, func() { m.Loop.Schedule(eventloop.ClassBulk, repeat) })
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

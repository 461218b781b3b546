package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// checkConditions reports whether the report of c has all failed conditions of commit. Otherwise it has aborted
// c with a full report, or has read a step's bytes and continues in the next turn. c holds the locks of the
// conditions, so their values do not change in between.
func (m *Manager) checkConditions(c *transaction, commit *api.Commit) bool {
	conditions, isSorted := c.commit.uncheckedConditions, c.commit.uncheckedConditions != nil
	if !isSorted {
		conditions, c.commit.report = commit.Conditions, api.ConditionReport{}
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
			c.commit.report.AddFailure(condition.Key)
		}
		if c.commit.report.IsFull() {
			m.logOutcome(c, c.commit.report.Finish(nil))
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

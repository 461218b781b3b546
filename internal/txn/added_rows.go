package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// loadAddedRows reports whether the rows of adds can be evaluated and applied within a step.
// Otherwise the call of c is executed again once they are in memory. It needs no locks, and
// a resent commit continues the same load.
func (m *Manager) loadAddedRows(c *transaction, adds writeset.Set) bool {
	if c.commit.addedRows != nil {
		return c.commit.addedRows.IsComplete()
	}
	if storage.FitsInStep(len(adds.List()), m.Settings.StepBytes) {
		return true
	}
	keys := make([][]byte, len(adds.List()))
	for index, add := range adds.List() {
		keys[index] = add.Key
	}
	loader := m.partition.Rows.NewRowLoader(keys, api.MaxAddedBytes)
	c.commit.addedRows = loader
	if loader.LoadStep(m.Settings.StepBytes); loader.IsComplete() {
		return true
	}
	m.locks.CancelWait(&c.Owner)
	addJob := m.addBackgroundJob
	if c.commit.large != nil {
		addJob = func(run, done func()) { m.addJobByAge(c, run, done) }
	}
	loader.LoadInBackground(service.MaxBackgroundReadCount, addJob, m.leader.SkipIfFrozen(func() {
		if c.commit.addedRows == loader && c.call != nil {
			if m.recordChange(c); m.checkMemoryLimits(c) {
				m.executeCall(c)
			}
		}
	}))
	return false
}

// countRetainedRows counts each retained row once, however many transactions add to it.
func (m *Manager) countRetainedRows() {
	byteCount := 0
	if !m.leader.IsFrozen() && m.transactions.Len() > 0 {
		byteCount = m.partition.Rows.GetRetainedBytes()
	}
	m.AddMemoryBytes(byteCount - m.retainedBytes)
	m.retainedBytes = byteCount
}

// addBackgroundJob is AddBackgroundRead for a job without a result for a client.
func (r *Resources) addBackgroundJob(run, done func()) {
	r.AddBackgroundRead(nil, newJobRead(run, done))
}

// addJobByAge is addBackgroundJob for the large commit of c. As in scheduleStep, the oldest goes first.
func (r *Resources) addJobByAge(c *transaction, run, done func()) {
	r.pendingLoads.addWork(c, newJobRead(run, done))
	r.AddBackgroundRead(nil, func() (func() int, func()) { return r.pendingLoads.takeOldest()() })
}

func newJobRead(run, done func()) service.BackgroundRead {
	return func() (func() int, func()) {
		return func() int {
			run()
			return 0
		}, done
	}
}

func (c *transaction) releaseAddedRows() {
	c.commit.addedRows.Release()
	c.commit.addedRows = nil
}

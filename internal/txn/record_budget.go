package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// A commit's outcome stays for the retention, also on a participant where it deletes no row. On an exhausted
// disk, such a commit therefore needs a unit of its loop's budget. A commit that deletes a row needs none.

const (
	// maxBudgetedRecordCount is the size of a recordBudget. Its outcomes take about 320 KiB.
	maxBudgetedRecordCount = 1 << 14
	// maxSampledDeleteCount bounds the rows that are read to find one that a commit deletes.
	maxSampledDeleteCount = 16
)

// recordBudget counts the admitted commits of one retention.
type recordBudget struct {
	usedCount int
	endTime   time.Duration
}

func (b *recordBudget) takeRecord(now, retention time.Duration) (isGranted bool) {
	if now >= b.endTime {
		*b = recordBudget{endTime: now + retention}
	}
	if isGranted = b.usedCount < maxBudgetedRecordCount; isGranted {
		b.usedCount++
	}
	return isGranted
}

// recordBudgets are separate so that readers do not block a range delete with an empty participant.
type recordBudgets struct{ reads, deletes recordBudget }

// recordAdmission is the progress of checkRecordBudget for one transaction.
type recordAdmission struct {
	hasRangeDelete, isPrefetched, isAdmitted bool
}

// checkRecordBudget reports whether c, whose writes and mutations have passed refuseIfDiskFull, may store
// an outcome. Otherwise it has refused the call of c, or repeats it once the sampled rows are cached.
// Without format.TemporaryAborts, a refusal would store as much as the commit.
func (m *Manager) checkRecordBudget(c *transaction, mutations []*api.Mutation) bool {
	admission, shortage := &c.commit.admission, m.disk.getDiskShortage()
	// Spills have their own limits, which let few transactions through.
	if shortage.State != api.DiskState_DISK_STATE_EXHAUSTED || shortage.IsTemporary || admission.isAdmitted || c.spilledBytes > 0 || !m.cluster.IsActive(format.TemporaryAborts) {
		return true
	}
	keys := sampleKeys(c.writes.List(), mutations)
	if !admission.isPrefetched && m.prefetchSample(c, keys) {
		return false
	}
	for _, key := range keys {
		if admission.isAdmitted = m.rows.readKeyWithWrites(c, &writeset.Set{}, key).Found; admission.isAdmitted {
			return true
		}
	}
	budget := &m.recordBudgets.reads
	if len(keys) > 0 || admission.hasRangeDelete {
		budget = &m.recordBudgets.deletes
	}
	if admission.isAdmitted = budget.takeRecord(m.Loop.Now(), m.Settings.Retention); !admission.isAdmitted {
		m.respond(c, m.disk.newDiskFullResponse(shortage, "accepts only commits that delete existing rows of it until space is freed"))
	}
	return admission.isAdmitted
}

// prefetchSample reports whether it has started a job that loads the rows of keys, and then repeats the call of c.
func (m *Manager) prefetchSample(c *transaction, keys [][]byte) (isStarted bool) {
	var prober storage.Prober
	prober.Start(m.partition, m.Settings.StepBytes)
	for _, key := range keys {
		prober.ProbeKey(key, true)
	}
	job := prober.Finish()
	if c.commit.admission.isPrefetched = true; job == nil {
		return false
	}
	m.locks.CancelWait(&c.Owner)
	repeat := m.newRepetition(c)
	m.addBackgroundJob(job, func() { m.Loop.Schedule(eventloop.ClassBulk, repeat) })
	return true
}

// sampleKeys returns up to maxSampledDeleteCount evenly spaced keys, including the first and the last.
func sampleKeys(buffered, mutations []*api.Mutation) (keys [][]byte) {
	writeCount := len(buffered) + len(mutations)
	sampleCount := min(writeCount, maxSampledDeleteCount)
	for sampleIndex := range sampleCount {
		if index := sampleIndex * (writeCount - 1) / max(sampleCount-1, 1); index < len(buffered) {
			keys = append(keys, buffered[index].Key)
		} else {
			keys = append(keys, mutations[index-len(buffered)].Key)
		}
	}
	return keys
}

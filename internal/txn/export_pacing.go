package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

const (
	// changeLimitDivisor divides Settings.StepBytes into the limit of one changeClass.
	changeLimitDivisor = 8
	// maxSmallTransactionBytes exceeds the context of a payment.
	maxSmallTransactionBytes = 4 << 10
)

// changeClass separates the limits of changed transactions, so that large transactions do not
// delay small ones, nor old ones new ones.
type changeClass uint8

const (
	changeOfNewTransaction changeClass = iota
	changeOfSmallTransaction
	changeOfLargeTransaction
	changeClassCount
)

// exportPacing holds the transactions that have changed during a handoff, until they are exported.
//
// Invariant: no statement starts while its class is over its limit, and the changed transactions
// get at most half of the exported bytes until the others are exported. So the copy ends, and
// leaves Freeze a bounded remainder, however fast clients write.
type exportPacing struct {
	isEnabled bool
	startTime time.Duration
	// changed is in the order of the first change. It may hold transactions without changedBytes.
	changed      []*transaction
	bytesByClass [changeClassCount]int
	// creditBytes is the exported size of the unchanged transactions minus that of the changed ones.
	creditBytes int
}

func (p *exportPacing) classifyChange(byteCount int, creationTime time.Duration) changeClass {
	switch {
	case byteCount > maxSmallTransactionBytes:
		return changeOfLargeTransaction
	case creationTime < p.startTime:
		return changeOfSmallTransaction
	}
	return changeOfNewTransaction
}

// setChangedBytes records that byteCount bytes of c await their export.
func (p *exportPacing) setChangedBytes(c *transaction, byteCount int) {
	if !p.isEnabled {
		return
	}
	if c.hasRecord() {
		byteCount = 0
	}
	if c.export.changedBytes == 0 && byteCount > 0 {
		p.changed = append(p.changed, c)
	}
	p.bytesByClass[c.export.changeClass] -= c.export.changedBytes
	c.export.changeClass, c.export.changedBytes = p.classifyChange(byteCount, c.creationTime), byteCount
	p.bytesByClass[c.export.changeClass] += byteCount
}

// StartPacing makes CanStartStatement limit the changes of transactions, until CancelExport.
func (e *exporter) StartPacing() {
	if pacing := &e.pacing; !pacing.isEnabled {
		pacing.isEnabled, pacing.startTime = true, e.leader.Loop.Now()
	}
}

func (e *exporter) getChangeLimit() int { return e.leader.Settings.StepBytes / changeLimitDivisor }

// HasManyChanges reports whether statements will soon wait for a call of ExportChunk.
func (e *exporter) HasManyChanges() bool {
	return slices.Max(e.pacing.bytesByClass[:]) > e.getChangeLimit()/2
}

// CanStartStatement reports whether statement, which need not be valid, may change its
// transaction. Otherwise it must wait for a later chunk, or for the next leader.
func (e *exporter) CanStartStatement(statement *api.Statement) bool {
	pacing, id := &e.pacing, statement.GetHeader().GetId()
	if !pacing.isEnabled || len(id) != api.TransactionIDBytes {
		return true
	}
	byteCount, creationTime := transactionOverheadBytes, e.leader.Loop.Now()
	if c := e.transactionsByID[api.TransactionID(id)]; c != nil && c.hasRecord() {
		return true
	} else if c != nil {
		byteCount, creationTime = c.accountedBytes, c.creationTime
	}
	byteCount += statement.SizeVT() + 2*writeset.KeyOverheadBytes*(len(statement.Mutations)+len(statement.Keys))
	return pacing.bytesByClass[pacing.classifyChange(byteCount, creationTime)] <= e.getChangeLimit()
}

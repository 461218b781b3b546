package seeds

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// ledger is a workload that can be checked after a loss of data, because each of its
// transactions writes keys that no other does.
type ledger struct {
	*sim.RandomRun
	entries []*ledgerEntry
}

type ledgerEntry struct {
	id   client.TransactionID
	keys [][]byte
	// result is that of Commit.
	result error
}

// startWriters returns tasks that end with the faults. No fault changes their clock.
func (l *ledger) startWriters() (writers []*sim.Future) {
	h := l.AddHost()
	for range 3 {
		writers = append(writers, h.StartTask(func() error {
			store, err := client.Connect(h.NewTimeoutContext(sim.OperationTimeout), l.GetClientConfig())
			for err == nil && l.Now < l.EndTime {
				l.commitEntry(h, store)
				err = h.Sleep(h.Ctx, l.DrawDuration(0, 100*time.Millisecond))
			}
			return nil // A fault may prevent the connection.
		}))
	}
	return writers
}

func (l *ledger) commitEntry(h *sim.Host, store *client.Client) {
	entry, ctx, txn := &ledgerEntry{}, h.NewTimeoutContext(time.Second), store.Begin()
	l.entries = append(l.entries, entry)
	number := len(l.entries)
	for index := range l.DrawInt(1, 3) {
		entry.keys = append(entry.keys, fmt.Appendf(nil, "%s/%d/%d", sim.DrawElement(l.Scheduler, l.Operator.SplitKeys...), number, index))
		// Commit returns an earlier error again.
		_ = txn.Put(ctx, entry.keys[index], make([]byte, l.DrawInt(1, 100)))
	}
	entry.result = txn.Commit(ctx)
	entry.id = txn.ID()
}

// checkEntries verifies that every deviation from the commits' results is in the report.
func (l *ledger) checkEntries(plan *unsaferecovery.Plan) {
	store, rows := l.Control.ConnectClient(l.GetClientConfig()), map[string]bool{}
	for row, err := range store.Scan(l.Control.NewTimeoutContext(sim.LivenessTimeout), nil, nil) {
		l.RequireSuccess("scan", err)
		rows[string(row.Key)] = true
	}
	statuses, err := l.GetPartitionStatuses(l.ListOtherNodes(0)...)
	l.RequireSuccess("list the partitions", err)
	isInLostRange := func(key []byte) bool {
		return slices.ContainsFunc(plan.Partitions, func(p *unsaferecovery.PartitionRecovery) bool {
			return p.HasLoss() && p.Partition.Id != api.MetadataPartitionID && p.Partition.ContainsKey(key)
		})
	}
	transactions := plan.ListTransactions()
	for _, entry := range l.entries {
		missing := slices.DeleteFunc(slices.Clone(entry.keys), func(key []byte) bool { return rows[string(key)] })
		isAcknowledged, hasEffects := entry.result == nil, len(missing) < len(entry.keys)
		isReported := slices.ContainsFunc(transactions, func(t *unsaferecovery.IncompleteTransaction) bool { return t.ID == entry.id })
		subject := fmt.Sprintf("transaction %s, with result %v and keys %q, of which %q are missing,", entry.id, entry.result, entry.keys, missing)
		isAffected := slices.ContainsFunc(entry.keys, isInLostRange)
		if len(missing) > 0 && (isAcknowledged || hasEffects) {
			l.Counters["ledger_damaged_transactions"]++
			l.Require(isAffected, "%s is in no reported range", subject)
			isOutsideMissing := slices.ContainsFunc(missing, func(key []byte) bool { return !isInLostRange(key) })
			l.Require(isReported || !hasEffects && !isOutsideMissing, "%s is not reported", subject)
			l.Require(!slices.ContainsFunc(transactions, func(t *unsaferecovery.IncompleteTransaction) bool {
				return t.ID == entry.id && !slices.ContainsFunc(t.Participants, func(id uint64) bool { return t.States[id] != api.CommittedState })
			}), "%s is reported as committed on all its partitions", subject)
		}
		if len(missing) > 0 && hasEffects {
			l.Counters["ledger_incomplete_transactions"]++
		}
		if !isAcknowledged && !errors.As(entry.result, new(*client.OutcomeUnknownError)) {
			l.Require(!hasEffects || isAffected, "%s has effects", subject)
		} else if statuses[entry.id.HomePartitionID()] != nil {
			status, err := store.GetStatus(l.Control.NewTimeoutContext(sim.LivenessTimeout), entry.id)
			l.RequireSuccess("get a status", err)
			l.Counters["ledger_status_"+string(status)]++
			isContradicted := status == client.StatusAborted && (isAcknowledged || hasEffects) || status != client.StatusAborted && len(missing) > 0 && !plan.HasLoss()
			l.Require(!isContradicted, "%s has status %s", subject, status)
		}
	}
}

// Package feedcheck rebuilds rows from a change feed, and checks the order of its events.
package feedcheck

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// Mirror is a consumer that commits at each resolved event. The zero value is empty.
type Mirror struct {
	// Rows and Cursor are as of ResolvedTimestamp.
	Rows              map[string]string
	Cursor            string
	ResolvedTimestamp int64
	// TransactionCount counts the transactions in Rows.
	TransactionCount int

	pending []client.FeedEvent
}

// DiscardPending forgets the events after Cursor, as a restart of the consumer would.
func (m *Mirror) DiscardPending() { m.pending = nil }

// AddEvent returns an error if event must not follow the previous ones.
func (m *Mirror) AddEvent(event client.FeedEvent) error {
	if event.Timestamp < m.ResolvedTimestamp || event.Timestamp == m.ResolvedTimestamp && event.Kind != client.FeedResolved {
		return fmt.Errorf("event at %d follows the resolved timestamp %d", event.Timestamp, m.ResolvedTimestamp)
	}
	if len(m.pending) > 0 {
		previous := m.pending[len(m.pending)-1]
		isContinued := event.Kind == client.FeedTransaction && event.TransactionID == previous.TransactionID
		if event.Timestamp < previous.Timestamp || previous.IsPartial != isContinued {
			return fmt.Errorf("event of %s at %d follows one of %s at %d with IsPartial %t",
				event.TransactionID, event.Timestamp, previous.TransactionID, previous.Timestamp, previous.IsPartial)
		}
	}
	if event.Kind != client.FeedResolved {
		m.pending = append(m.pending, event)
		return nil
	}
	for _, pending := range m.pending {
		if pending.Kind == client.FeedTransaction && !pending.IsPartial {
			m.TransactionCount++
		}
		for _, change := range pending.Changes {
			if err := m.applyChange(change); err != nil {
				return err
			}
		}
	}
	m.pending, m.Cursor, m.ResolvedTimestamp = nil, event.Cursor, event.Timestamp
	return nil
}

func (m *Mirror) applyChange(change client.Change) error {
	if m.Rows == nil {
		m.Rows = map[string]string{}
	}
	switch key := string(change.Key); change.Kind {
	case client.ChangePut:
		m.Rows[key] = string(change.Value)
	case client.ChangeDelete:
		delete(m.Rows, key)
	case client.ChangeAdd:
		number, suffix, _ := api.ParseInteger([]byte(m.Rows[key]))
		m.Rows[key] = string(api.FormatInteger(number+change.Delta, suffix))
	default:
		return fmt.Errorf("change of key %q has kind %s, which no workload writes", key, change.Kind)
	}
	return nil
}

// CompareRows returns an error unless stored yields exactly Rows.
func (m *Mirror) CompareRows(stored iter.Seq2[client.Row, error]) error {
	rowCount, err := m.countEqualRows(stored)
	return cmp.Or(err, m.checkRowCount(rowCount))
}

// countEqualRows returns an error if stored yields a row that is not in Rows.
func (m *Mirror) countEqualRows(stored iter.Seq2[client.Row, error]) (rowCount int, _ error) {
	for row, err := range stored {
		if err != nil {
			return 0, err
		}
		if value, found := m.Rows[string(row.Key)]; !found || value != string(row.Value) {
			return 0, fmt.Errorf("key %q is %.80q in the store, but %.80q (found: %t) by the feed at %d", row.Key, row.Value, value, found, m.ResolvedTimestamp)
		}
		rowCount++
	}
	return rowCount, nil
}

func (m *Mirror) checkRowCount(storedCount int) error {
	if storedCount != len(m.Rows) {
		return fmt.Errorf("the store has %d rows, but the feed yields %d at %d", storedCount, len(m.Rows), m.ResolvedTimestamp)
	}
	return nil
}

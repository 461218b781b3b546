package storage

import (
	"maps"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

// checkPage requires page to hold the current rows up to its resume key, under buffered.
func (m *model) checkPage(page *Page, buffered map[string]*api.Mutation) {
	rows, resumeKey := page.GetRows()
	expected, actual := m.getExpectedRows(0, buffered), make(map[string]string)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !api.IsBeforeEnd([]byte(key), resumeKey) })
	for _, row := range rows {
		actual[string(row.Key)] += string(row.Value)
	}
	if limit := int(page.bounds.Limit); !maps.Equal(actual, expected) || limit > 0 && len(rows) > limit {
		m.Fatalf("the page has %q before %q, expected %q within a limit of %d", actual, resumeKey, expected, limit)
	}
}

func TestPageIncludesWritesDuringItsRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{T: t}
		m.memory, m.store, m.partition = newTestPartition(300)
		advance := func() {
			for range m.drawInt(0, 4) {
				m.advanceTransaction()
			}
		}
		for range 30 {
			advance()
			write := &api.Mutation{Key: []byte(rapid.SampledFrom(modelKeys).Draw(t, "key")), Kind: api.MutationKind(m.drawInt(0, 1)), Value: []byte("own")}
			page, read := m.partition.Rows.OpenPage(View{}, &api.RangeRead{Limit: uint32(m.drawInt(0, 3))}, []*api.Mutation{write})
			advance()
			m.runCleanup()
			read()
			for range 2 {
				m.checkPage(page, map[string]*api.Mutation{string(write.Key): write})
				advance()
			}
		}
	})
}

func TestPageIsCurrentAfterAnyNumberOfWrites(t *testing.T) {
	_, _, p := newTestPartition(1 << 20)
	key := []byte("a")
	var pages []*Page
	for index := range 4 * maxJournalKeyCount {
		// The first half keeps the journal recording, and the second lets it stop.
		if index%(maxJournalKeyCount/2) == 0 && index <= 2*maxJournalKeyCount {
			page, read := p.Rows.OpenPage(View{}, &api.RangeRead{}, nil)
			read()
			pages = append(pages, page)
		}
		expected := strconv.Itoa(index)
		commitWrite(p, &api.Mutation{Key: key, Value: []byte(expected)})
		if index%1000 != 0 {
			continue
		}
		for _, page := range pages {
			if rows, _ := page.GetRows(); len(rows) != 1 || string(rows[0].Value) != expected {
				t.Fatalf("the page from position %d has %v, expected the value %s", page.journalPosition, rows, expected)
			}
		}
	}
	if len(p.Rows.journal.keys) > 0 {
		t.Errorf("the journal holds %d keys long after the last page, expected 0", len(p.Rows.journal.keys))
	}
}

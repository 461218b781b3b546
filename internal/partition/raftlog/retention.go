package raftlog

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/logstore"
)

// budgetCheckInterval spaces the checks of the disk budget.
const budgetCheckInterval = 100 * time.Millisecond

// saver is the state of the job that writes a loop's retained entries, one file at a time.
type saver struct {
	isBusy bool
	// callbacks wait for a file that is yet to be started.
	callbacks      []func()
	hasBudgetTimer bool
}

// GetRetainedBase returns the index before the oldest entry on the disk or in memory.
func (l *Log) GetRetainedBase() uint64 { return l.retained.getBaseIndex() }

// GetRetainedTerm is GetTerm for both the disk and memory.
func (l *Log) GetRetainedTerm(index uint64) uint64 { return l.retained.getTerm(index) }

// ReadEntries returns about maxBytes of entries from firstIndex, which must exceed
// GetRetainedBase. If it must wait for the disk, it returns none, and calls Consumer.HandleRead later.
func (l *Log) ReadEntries(firstIndex uint64, maxBytes int) []Entry {
	if firstIndex <= l.baseIndex {
		return l.retained.reader.takeEntries(firstIndex, maxBytes)
	}
	return LimitEntries(l.ListAfter(firstIndex-1), maxBytes)
}

// RestoreReplicatedIndex sets ReplicatedIndex to that of the last replayed record.
func (l *Log) RestoreReplicatedIndex() { l.ReplicatedIndex = l.replayedReplicatedIndex }

// RestorePages takes ownership of the pages that an earlier process has saved.
func (l *Log) RestorePages(pages []logstore.Page) { l.retained.addPages(pages) }

// ResetToSnapshot drops all entries, and continues after index, whose entry has term.
func (l *Log) ResetToSnapshot(index, term uint64) {
	l.retained.clear()
	l.reset(index, term)
}

// ReleaseEntries drops applied entries from memory once all replicas have them, or once they
// exceed the memory budget and are saved.
func (l *Log) ReleaseEntries() { l.releaseEntriesBeyond(l.store.getLogBudget()) }

func (l *Log) releaseEntriesBeyond(budget int) {
	// Compacting copies the remaining entries, so it waits for a worthwhile prefix.
	// Above the budget, that is only a part of the unapplied ones.
	const minPrefixBytes, unappliedDivisor = 16 << 10, 4
	s, retained, appliedIndex := l.store, l.retained, l.retained.consumer.GetAppliedIndex()
	index, byteCount := min(l.ReplicatedIndex, appliedIndex), l.GetBytesAfter(0)
	retained.releaseThrough(index)
	if retained.reader.unloadThrough(index); len(retained.reader.loaded) > 0 && !retained.consumer.IsLeader() {
		retained.reader.unloadThrough(appliedIndex)
	}
	if remaining := l.GetBytesAfter(index); byteCount > budget {
		if s.isSaverBehind() && remaining-l.GetBytesAfter(appliedIndex) > budget {
			// The disk is slower than the entries arrive. Only commits that wait for it could spare the absent replica a snapshot.
			retained.discardThrough(appliedIndex)
		}
		index = max(index, min(l.findIndexForSize(budget/2), retained.savedIndex, appliedIndex))
		if remaining = l.GetBytesAfter(index); byteCount-remaining >= l.GetBytesAfter(appliedIndex)/unappliedDivisor {
			l.compact(index)
		}
	} else if byteCount-remaining >= max(minPrefixBytes, remaining) {
		l.compact(index)
	}
	byteCount = l.GetBytesAfter(0)
	s.memoryBytes += byteCount - retained.memoryBytes
	retained.memoryBytes = byteCount
	if byteCount-l.GetBytesAfter(appliedIndex) > budget && !s.saver.isBusy {
		s.SaveLogs(func() {})
	}
}

// isSaverBehind reports whether the logs hold too much to wait for the end of the current save.
func (s *Store) isSaverBehind() bool {
	const budgetFactor = 8
	return s.saver.isBusy && s.memoryBytes > budgetFactor*max(s.config.MaxTotalBytes, s.config.MaxLogBytes)
}

// getLogBudget returns how many bytes of entries one log may keep in memory.
func (s *Store) getLogBudget() int {
	if s.memoryBytes > s.config.MaxTotalBytes {
		return min(s.config.MaxLogBytes, s.config.MaxTotalBytes/max(1, s.logs.Len()))
	}
	return s.config.MaxLogBytes
}

// SaveLogs calls done once the entries that are now applied need not stay in the write-ahead log.
func (s *Store) SaveLogs(done func()) {
	s.saver.callbacks = append(s.saver.callbacks, done)
	if !s.saver.isBusy {
		s.saver.isBusy = true
		s.config.Loop.Post(s.startSave)
	}
}

func (s *Store) startSave() {
	callbacks := s.saver.callbacks
	s.saver.callbacks = nil
	var contents []logstore.Content
	var entries [][]Entry
	logs := slices.Clone(s.logs.Members())
	pageCounts := make([]int, len(logs))
	for index, retained := range logs {
		for _, unsaved := range retained.listUnsaved(s.config.PageBytes) {
			contents = append(contents, logstore.Content{Range: unsaved})
			entries = append(entries, retained.log.ListAfter(unsaved.BaseIndex)[:unsaved.LastIndex-unsaved.BaseIndex])
			pageCounts[index]++
		}
	}
	if len(contents) == 0 {
		s.finishSave(callbacks)
		return
	}
	s.config.Runtime.Go(func() {
		for index := range contents {
			contents[index].Entries = EncodeEntries(entries[index])
		}
		pages := s.config.Pages.Write(contents)
		s.config.Loop.Post(func() {
			end := 0
			for index, retained := range logs {
				start := end
				switch end += pageCounts[index]; {
				case start == end:
				case pages == nil:
					retained.discardThrough(contents[end-1].LastIndex)
				default:
					retained.addPages(pages[start:end])
				}
				if retained.isClosed {
					retained.clear()
				}
			}
			s.WatchDiskBudget()
			s.finishSave(callbacks)
		})
	})
}

func (s *Store) finishSave(callbacks []func()) {
	budget := s.getLogBudget()
	for _, retained := range s.logs.Members() {
		retained.log.releaseEntriesBeyond(budget)
	}
	if s.saver.isBusy = len(s.saver.callbacks) > 0; s.saver.isBusy {
		s.config.Loop.Post(s.startSave)
	}
	for _, done := range callbacks {
		done()
	}
}

// WatchDiskBudget enforces the budget of Config.Pages for as long as the node has retained entries.
func (s *Store) WatchDiskBudget() {
	if !s.saver.hasBudgetTimer && s.config.Pages.EnforceBudget() {
		s.saver.hasBudgetTimer = true
		s.config.Loop.After(budgetCheckInterval, func() {
			s.saver.hasBudgetTimer = false
			s.WatchDiskBudget()
		})
	}
}

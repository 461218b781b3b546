package raftlog

import (
	"sort"

	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// retainedLog extends a replica's log to the disk, with the applied entries that
// another replica may lack. It is an index of pages, from Store.OpenLog until Log.Close.
//
// Invariant: the pages are contiguous, and the last ends at savedIndex, which is then
// at least the log's baseIndex. So the pages and the log together have no gap.
type retainedLog struct {
	indexset.Link
	partitionID uint64
	consumer    Consumer
	reader      pageReader
	store       *logstore.Store
	log         *Log
	pages       []logstore.Page
	// savedIndex ends the entries that need not stay in memory. They are on the disk,
	// or the disk had no space for them or was too slow.
	savedIndex uint64
	// memoryBytes is the log's share of Store.memoryBytes.
	memoryBytes int
	isClosed    bool
}

// countPagesThrough returns the number of pages without an entry above index.
func (l *retainedLog) countPagesThrough(index uint64) int {
	return sort.Search(len(l.pages), func(position int) bool { return l.pages[position].LastIndex > index })
}

// getBaseIndex returns the index before the oldest entry on the disk or in memory.
func (l *retainedLog) getBaseIndex() uint64 {
	if len(l.pages) > 0 {
		return min(l.pages[0].BaseIndex, l.log.baseIndex)
	}
	return l.log.baseIndex
}

// GetTerm is Log.GetTerm for both the disk and memory.
func (l *retainedLog) getTerm(index uint64) uint64 {
	if index >= l.log.baseIndex || index < l.getBaseIndex() {
		return l.log.GetTerm(index)
	}
	page := l.pages[l.countPagesThrough(index)]
	if index == page.BaseIndex {
		return page.BaseTerm
	}
	return page.Term
}

// listUnsaved divides the applied, unsaved entries that another replica may lack into ranges of
// one term and about pageBytes.
func (l *retainedLog) listUnsaved(pageBytes int) (ranges []logstore.Range) {
	log, lastIndex := l.log, l.consumer.GetAppliedIndex()
	for baseIndex := max(log.ReplicatedIndex, l.savedIndex, log.baseIndex); baseIndex < lastIndex; {
		term, endOffset := log.GetTerm(baseIndex+1), log.getOffset(baseIndex)+pageBytes
		count := sort.Search(int(lastIndex-baseIndex), func(count int) bool {
			index := baseIndex + uint64(count)
			return count > 0 && (log.getOffset(index) >= endOffset || log.GetTerm(index+1) != term)
		})
		end := baseIndex + uint64(count)
		ranges = append(ranges, logstore.Range{PartitionID: l.partitionID, BaseIndex: baseIndex, BaseTerm: log.GetTerm(baseIndex), LastIndex: end, Term: term})
		baseIndex = end
	}
	return ranges
}

// addPages takes ownership of pages, which are in the order of their writing. It keeps
// those that lead to the log without a gap. A snapshot or a restart may have ended that.
func (l *retainedLog) addPages(pages []logstore.Page) {
	if len(pages) == 0 {
		return
	}
	for _, page := range pages {
		if page.BaseIndex != l.savedIndex {
			l.clear()
		}
		l.pages, l.savedIndex = append(l.pages, page), page.LastIndex
	}
	if l.log.GetTerm(l.savedIndex) != pages[len(pages)-1].Term {
		l.clear()
	}
}

// discardThrough gives up the entries up to index, which could not be saved.
func (l *retainedLog) discardThrough(index uint64) {
	l.clear()
	l.savedIndex = index
}

// releaseThrough releases the pages without an entry above index, and those that the
// store has deleted.
func (l *retainedLog) releaseThrough(index uint64) {
	count := l.countPagesThrough(index)
	for count < len(l.pages) && l.store.IsDeleted(l.pages[count]) {
		count++
	}
	for _, page := range l.pages[:count] {
		l.store.Release(page)
	}
	if l.pages = l.pages[count:]; len(l.pages) == 0 {
		l.pages = nil
	}
}

func (l *retainedLog) clear() {
	l.releaseThrough(l.savedIndex)
	l.savedIndex = 0
}

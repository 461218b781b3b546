package partition

import (
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// logArchive extends a replica's log into the engine while another replica catches
// up, so that the memory budget does not limit how long a snapshot may take.
//
// Invariant: the pages are contiguous, and the last ends at the log's baseIndex.
type logArchive struct {
	pages []logPage
	// cached holds the entries of the page that was read last.
	cached []*pb.Entry
}

// logPage describes the entries in (baseIndex, lastIndex].
type logPage struct {
	baseIndex, baseTerm, lastIndex uint64
	// byteCount is the encoded size.
	byteCount int
}

// countPagesThrough returns the number of pages without an entry above index.
func (a *logArchive) countPagesThrough(index uint64) int {
	return sort.Search(len(a.pages), func(position int) bool { return a.pages[position].lastIndex > index })
}

// getRetainedBase returns the index before the oldest entry in the archive or the log.
func (r *replica) getRetainedBase() uint64 {
	if len(r.archive.pages) > 0 {
		return r.archive.pages[0].baseIndex
	}
	return r.log.baseIndex
}

// getRetainedTerm is raftLog.getTerm for both the archive and the log.
func (r *replica) getRetainedTerm(index uint64) uint64 {
	if index >= r.log.baseIndex || index < r.getRetainedBase() {
		return r.log.getTerm(index)
	}
	if page := r.archive.pages[r.archive.countPagesThrough(index)]; page.baseIndex == index {
		return page.baseTerm
	}
	return r.readArchive(index)[0].GetTerm()
}

// readEntries returns about maxBytes of entries from firstIndex, which must be retained.
func (r *replica) readEntries(firstIndex uint64, maxBytes int) []*pb.Entry {
	if firstIndex <= r.log.baseIndex {
		return limitEntries(r.readArchive(firstIndex), maxBytes)
	}
	return limitEntries(r.log.listAfter(firstIndex-1), maxBytes)
}

// readArchive returns the entry at index, which must be archived, and the rest of its page.
func (r *replica) readArchive(index uint64) []*pb.Entry {
	a := &r.archive
	firstIndex := a.pages[a.countPagesThrough(index-1)].baseIndex + 1
	if len(a.cached) == 0 || a.cached[0].GetIndex() != firstIndex {
		a.cached = decodeEntries(firstIndex, storage.LoadLogPage(r.host.set.Engine, r.id, firstIndex).Entries)
	}
	return a.cached[index-firstIndex:]
}

// archiveEntries writes the entries in (baseIndex, lastIndex] as pages of about
// BulkBytes. The caller then compacts the log to lastIndex.
func (r *replica) archiveEntries(baseIndex, lastIndex uint64) {
	h, log := r.host, r.log
	for baseIndex < lastIndex {
		page := logPage{baseIndex: baseIndex, baseTerm: log.getTerm(baseIndex), lastIndex: baseIndex + 1}
		for page.lastIndex < lastIndex && log.getOffset(page.lastIndex)-log.getOffset(baseIndex) < h.Settings.BulkBytes {
			page.lastIndex++
		}
		entries := encodeEntries(log.listAfter(baseIndex)[:page.lastIndex-baseIndex])
		page.byteCount = storage.SaveLogPage(h.set.Engine, &api.LogRecord{PartitionId: r.id, FirstIndex: baseIndex + 1, Entries: entries})
		r.archive.pages, baseIndex = append(r.archive.pages, page), page.lastIndex
		h.set.archiveBytes.Add(int64(page.byteCount))
		h.activateReplica(r)
	}
}

// trimArchive deletes the pages up to replicatedIndex, or the older half of them if
// the node exceeds ArchiveLogBytes.
func (r *replica) trimArchive(replicatedIndex uint64) {
	// Deleting pages in groups keeps the engine's range deletions few.
	const minPageCount = 64
	set, pageCount := r.host.set, len(r.archive.pages)
	count := r.archive.countPagesThrough(replicatedIndex)
	if set.archiveBytes.Load() > set.Settings.ArchiveLogBytes {
		r.deletePages(max(count, (pageCount+1)/2))
	} else if count >= min(minPageCount, pageCount) {
		r.deletePages(count)
	}
}

func (r *replica) deleteArchive() { r.deletePages(len(r.archive.pages)) }

// deletePages deletes the oldest count pages.
func (r *replica) deletePages(count int) {
	if count == 0 {
		return
	}
	set, pages := r.host.set, r.archive.pages
	storage.DeleteLogPages(set.Engine, r.id, pages[0].baseIndex+1, pages[count-1].lastIndex+1)
	for _, page := range pages[:count] {
		set.archiveBytes.Add(-int64(page.byteCount))
	}
	r.archive = logArchive{pages: append([]logPage(nil), pages[count:]...)}
}

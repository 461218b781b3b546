package logstore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Range describes a partition's entries in (BaseIndex, LastIndex], which all have Term.
type Range struct {
	PartitionID                          uint64
	BaseIndex, BaseTerm, LastIndex, Term uint64
}

// Content is a page that is yet to be written.
type Content struct {
	Range
	Entries []*logpb.LogEntry
}

// Page locates stored entries. Its owner must release it once.
type Page struct {
	pageHeader
	file   *file
	offset int64
}

type file struct {
	env.FileInfo
	// pageCount is the number of unreleased pages. It and isDeleted need Store.mutex.
	pageCount int
	isDeleted bool
}

// Store is the retained log of a node.
type Store struct {
	environment nodeenv.Environment
	metrics     *metrics.Counters
	maxBytes    int64

	mutex sync.Mutex
	// files is in the order of writing, and byteCount their total size.
	files     []*file
	byteCount int64
	// deletingBytes is the size of the deleted files that are still on the disk.
	deletingBytes int64
	lastFileID    uint64
}

// Open returns a store of at most maxBytes, and its pages by partition ID, oldest first.
func Open(environment nodeenv.Environment, counters *metrics.Counters, maxBytes int64) (*Store, map[uint64][]Page, error) {
	infos, err := environment.Files.ListFiles()
	if err != nil {
		return nil, nil, fmt.Errorf("list the retained log: %w", err)
	}
	s, pages := &Store{environment: environment, metrics: counters, maxBytes: maxBytes}, map[uint64][]Page{}
	for _, info := range infos {
		s.lastFileID = info.ID
		headers, err := readIndex(environment.Files, info)
		if err != nil {
			environment.Logger.Warn("deleting an unreadable file of the retained log", "file_id", info.ID, "error", err)
			s.removeFile(info.ID)
			continue
		}
		for _, page := range s.addFile(info, headers) {
			pages[page.PartitionID] = append(pages[page.PartitionID], page)
		}
	}
	return s, pages, nil
}

func (s *Store) addFile(info env.FileInfo, headers []pageHeader) []Page {
	added := &file{FileInfo: info, pageCount: len(headers)}
	pages, offset := make([]Page, len(headers)), getIndexBytes(len(headers))
	for index, header := range headers {
		pages[index] = Page{header, added, offset}
		offset += int64(header.ByteCount)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files, s.byteCount = append(s.files, added), s.byteCount+info.ByteCount
	return pages
}

// Write durably stores contents as one file, and returns one page for each. It returns
// nil if the budget or the disk does not allow that.
func (s *Store) Write(contents []Content) []Page {
	byteCount := getFileBytes(contents)
	s.mutex.Lock()
	s.lastFileID++
	info, hasSpace := env.FileInfo{ID: s.lastFileID, ByteCount: byteCount}, s.makeSpace(byteCount)
	s.mutex.Unlock()
	if hasSpace {
		data, headers := encodeFile(contents, byteCount)
		err := s.environment.Files.WriteFile(info.ID, data)
		if err == nil {
			s.metrics.Add(metrics.RetainedLogWrittenBytes, byteCount)
			return s.addFile(info, headers)
		}
		s.environment.Logger.Warn("cannot write the retained log", "file_id", info.ID, "error", err)
	}
	s.metrics.Add(metrics.RetainedLogDiscardedBytes, byteCount)
	return nil
}

// Read returns the entries of page, or nil if its file is deleted or damaged.
func (s *Store) Read(page Page) []*logpb.LogEntry {
	data, err := s.environment.Files.ReadFile(page.file.ID, page.offset, int64(page.ByteCount))
	if err == nil && computeChecksum(data) != page.Checksum {
		err = errChecksum
	}
	if err == nil {
		s.metrics.Add(metrics.RetainedLogReadBytes, int64(len(data)))
		return api.MustUnmarshalShared(data, &logpb.LogRecord{}).Entries
	}
	if !s.IsDeleted(page) {
		s.environment.Logger.Warn("cannot read the retained log", "partition_id", page.PartitionID, "file_id", page.file.ID, "error", err)
	}
	return nil
}

// IsDeleted reports whether the file of page is gone.
func (s *Store) IsDeleted(page Page) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return page.file.isDeleted
}

// Release gives up page.
func (s *Store) Release(page Page) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if page.file.pageCount--; page.file.pageCount == 0 && !page.file.isDeleted {
		s.deleteFile(slices.Index(s.files, page.file))
	}
}

// EnforceBudget deletes the files that a fuller disk has no space for, and reports
// whether any remain.
func (s *Store) EnforceBudget() (hasFiles bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.makeSpace(0)
	return len(s.files) > 0
}

// makeSpace deletes the oldest files until byteCount more bytes fit, and reports whether they do.
func (s *Store) makeSpace(byteCount int64) bool {
	budget := min(s.maxBytes, s.environment.Files.GetBudget(s.byteCount+s.deletingBytes))
	for len(s.files) > 0 && s.byteCount+byteCount > budget {
		s.metrics.Add(metrics.RetainedLogDiscardedBytes, s.files[0].ByteCount)
		s.deleteFile(0)
	}
	return byteCount <= budget
}

func (s *Store) deleteFile(index int) {
	deleted := s.files[index]
	deleted.isDeleted, s.files = true, slices.Delete(s.files, index, index+1)
	s.byteCount -= deleted.ByteCount
	s.deletingBytes += deleted.ByteCount
	s.environment.Runtime.Go(func() {
		s.removeFile(deleted.ID)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.deletingBytes -= deleted.ByteCount
	})
}

func (s *Store) removeFile(id uint64) {
	if err := s.environment.Files.RemoveFile(id); err != nil {
		s.environment.Logger.Warn("cannot delete a file of the retained log", "file_id", id, "error", err)
	}
}

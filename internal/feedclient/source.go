package feedclient

import (
	"bytes"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// queryPosition is an api.ChangePosition.
type queryPosition struct {
	changes.Position
	resumeKey string
}

func (p queryPosition) encode() *api.ChangePosition {
	message := p.Encode()
	message.ResumeKey = []byte(p.resumeKey)
	return message
}

// source is a key range whose next changes are in the log of one partition.
type source struct {
	partitionID uint64
	start, end  []byte
	// next is the position of the next query.
	next queryPosition
	// head is the first buffered record, and has no body if there is none. pages holds the others.
	head  changes.Record
	pages [][]byte
	// isTruncated is set if the next query has a result without waiting.
	isTruncated bool
	// byteRate is the size of the last page, per second of the timestamps that it covered.
	byteRate float64
	// isRedirected is set from a child's referral to its parent until the parent's first page.
	isRedirected bool
	// refusal is the answer to the query at next, or nil. It is handled once the source is empty.
	refusal *api.ChangePage
}

func (s *source) isEmpty() bool { return len(s.head.Body) == 0 }

// getPosition returns a lower bound of all undelivered changes of the source.
func (s *source) getPosition() changes.Position {
	if s.isEmpty() {
		return s.next.Position
	}
	return s.head.Position
}

func (s *source) countBufferedBytes() int {
	byteCount := len(s.head.Body)
	for _, page := range s.pages {
		byteCount += len(page)
	}
	return byteCount
}

func (s *source) addPage(page *api.ChangePage) error {
	s.isTruncated = page.Status == api.ChangePageStatus_CHANGE_PAGE_STATUS_TRUNCATED
	if !s.isTruncated && page.Status != api.ChangePageStatus_CHANGE_PAGE_STATUS_RESOLVED {
		s.refusal = page
		return nil
	}
	// A page within one transaction covers no time.
	coveredTime := max(time.Duration(page.NextPosition.GetTimestamp()-s.next.Timestamp), time.Millisecond)
	s.byteRate = float64(len(page.Records)) / coveredTime.Seconds()
	s.next = queryPosition{changes.DecodePosition(page.NextPosition), string(page.NextPosition.GetResumeKey())}
	if s.isRedirected = false; len(page.Records) > 0 {
		s.pages = append(s.pages, page.Records)
	}
	if s.isEmpty() {
		return s.decodeHead()
	}
	return nil
}

func (s *source) decodeHead() (err error) {
	if s.head.Body = nil; len(s.pages) == 0 {
		return nil
	}
	if s.head, s.pages[0], err = changes.DecodeRecord(s.pages[0]); len(s.pages[0]) == 0 {
		s.pages[0], s.pages = nil, s.pages[1:]
	}
	return err
}

// takeRecord appends the changes of the first record to list.
func (s *source) takeRecord(list []changes.Change) ([]changes.Change, error) {
	for body := s.head.Body; len(body) > 0; {
		change, remainder, err := changes.DecodeChange(body)
		if err != nil {
			return nil, err
		}
		list, body = append(list, change), remainder
	}
	return list, s.decodeHead()
}

// compareSources breaks ties by key, so that a transaction's partitions have the same order in every read.
func compareSources(a, b *source) int {
	if order := a.getPosition().CompareTransactions(b.getPosition()); order != 0 {
		return order
	}
	return bytes.Compare(a.start, b.start)
}

// sourceHeap implements heap.Interface.
type sourceHeap []*source

func (h *sourceHeap) Len() int           { return len(*h) }
func (h *sourceHeap) Less(i, j int) bool { return compareSources((*h)[i], (*h)[j]) < 0 }
func (h *sourceHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *sourceHeap) Push(element any)   { *h = append(*h, element.(*source)) }

func (h *sourceHeap) Pop() (element any) {
	element, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return element
}

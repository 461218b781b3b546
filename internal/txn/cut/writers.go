package cut

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// writerRecord names a transaction's prepare record or outcome on one partition.
type writerRecord struct {
	partitionID   uint64
	transactionID string
}

// writerSearch follows the prepared writers of a cut's range to their other participants, which no barrier stops.
type writerSearch struct {
	coordinator *cutCoordinator
	// isPresent has an entry for every record that was reported or queried.
	isPresent map[writerRecord]bool
	// missing holds the queried records that were absent.
	missing []writerRecord
	// clock is at or above the timestamps of all present records.
	clock int64
}

func (k *cutCoordinator) newWriterSearch() *writerSearch {
	return &writerSearch{coordinator: k, isPresent: make(map[writerRecord]bool), clock: 1}
}

// fixTimestamp calls next with a timestamp that includes exactly the writers that had all their
// records at one instant. It advances the clocks of the partitions that lack a record, until
// no record has appeared between two rounds.
func (s *writerSearch) fixTimestamp(answered []*cutTarget, next func(timestamp int64)) {
	s.readClocks(answered, func() {
		s.queryRecords(s.missing, s.clock, func(advanced []*cutTarget) {
			if slices.ContainsFunc(advanced, func(target *cutTarget) bool { return len(target.reply.Writers) > 0 }) {
				s.fixTimestamp(advanced, next)
			} else {
				next(s.clock)
			}
		})
	})
}

// readClocks follows the lists in all records, since only a split's parent may list its child.
func (s *writerSearch) readClocks(answered []*cutTarget, next func()) {
	if len(answered) == 0 {
		next()
		return
	}
	var writers []*api.CutWriter
	for _, target := range answered {
		s.clock, writers = max(s.clock, target.reply.Clock), append(writers, target.reply.Writers...)
	}
	for _, writer := range writers {
		s.isPresent[writerRecord{writer.PartitionId, string(writer.TransactionId)}] = true
	}
	var unread []writerRecord
	for _, writer := range writers {
		for _, partitionID := range writer.Participants {
			record := writerRecord{partitionID, string(writer.TransactionId)}
			if _, isKnown := s.isPresent[record]; !isKnown {
				s.isPresent[record], unread = false, append(unread, record)
			}
		}
	}
	s.missing = append(slices.DeleteFunc(s.missing, func(record writerRecord) bool { return s.isPresent[record] }), unread...)
	s.queryRecords(unread, 0, func(queried []*cutTarget) { s.readClocks(queried, next) })
}

// queryRecords first advances the clocks of the records' partitions to timestamp.
func (s *writerSearch) queryRecords(records []writerRecord, timestamp int64, next func(answered []*cutTarget)) {
	if len(records) == 0 {
		next(nil)
		return
	}
	var targets []*cutTarget
	targetsByID := make(map[uint64]*cutTarget)
	for _, record := range records {
		target := targetsByID[record.partitionID]
		if target == nil {
			target = &cutTarget{partitionID: record.partitionID}
			targetsByID[record.partitionID], targets = target, append(targets, target)
		}
		target.transactionIDs = append(target.transactionIDs, []byte(record.transactionID))
	}
	s.coordinator.requireRound(api.CutStep_CUT_STEP_READ_CLOCK, timestamp, targets, func() { next(targets) })
}

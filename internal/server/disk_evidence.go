package server

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
)

// originRenewalInterval bounds the writes that a copy can lack and still pass for the original.
const originRenewalInterval = time.Second

// recordDiskEvidence logs what the disk may lack, and saves that before the log overwrites tail.
func (s *Server) recordDiskEvidence(tail wal.Tail, hasState bool, disk *diskMonitor) (err error) {
	addTail := func(evidence *nodeenv.DiskEvidence) {
		// A copy of a directory without state is an empty disk, and may still found a cluster.
		if !hasState {
			*evidence = nodeenv.DiskEvidence{}
		}
		evidence.HasDroppedTail = evidence.HasDroppedTail || tail.State == wal.TailInvalid
	}
	if s.diskEvidence, err = s.directory.UpdateEvidence(addTail); volume.IsOutOfSpace(err) {
		disk.HandleNoSpace(err)
		s.diskEvidence, err = s.directory.UpdateEvidence(addTail)
	}
	if err != nil {
		return fmt.Errorf("record the origin of the data directory: %w", err)
	}
	switch tail.State {
	case wal.TailInvalid:
		s.logger.Warn("dropping the invalid last write of the log: a crash has interrupted it, or the disk has damaged it; the other voters supply what it held",
			"file", tail.Path, "offset", tail.Offset)
	case wal.TailUnterminated:
		s.logger.Warn("the log ends without a trailer: a crash has interrupted a sync, or the disk has erased a later write; the other voters supply what it held",
			"file", tail.Path, "offset", tail.Offset)
	case wal.TailClean:
	}
	if s.diskEvidence.IsCopy {
		s.logger.Warn("the data directory is a copy according to wal/origin.json, and counts as an empty disk until its replicas have caught up", "directory", s.config.DataDirectory)
	}
	return nil
}

// clearDiskEvidence tolerates a failure, after which the next start applies the evidence again.
func (s *Server) clearDiskEvidence() {
	clearFlags := func(evidence *nodeenv.DiskEvidence) { *evidence = nodeenv.DiskEvidence{CopyID: evidence.CopyID} }
	if _, err := s.directory.UpdateEvidence(clearFlags); err != nil {
		s.logger.Warn("cannot record the origin of the data directory", "error", err)
	}
}

// renewOriginPeriodically replaces the file of the evidence whenever the log has grown.
func (s *Server) renewOriginPeriodically() {
	var renewedPosition uint64
	for range time.Tick(originRenewalInterval) {
		if position := s.log.GetPosition(); position != renewedPosition {
			renewedPosition = position
			_, err := s.directory.UpdateEvidence(func(*nodeenv.DiskEvidence) {})
			if err != nil && !volume.IsOutOfSpace(err) && s.warnings.Allow() {
				s.logger.Warn("cannot update the origin of the data directory", "error", err)
			}
		}
	}
}

package server

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
)

// originTouchInterval is the resolution at which rsync compares modification times.
const originTouchInterval = time.Second

// recordDiskEvidence logs what the disk may lack, and saves that before the log overwrites tail.
func (s *Server) recordDiskEvidence(tail wal.Tail, hasState bool, disk *diskMonitor) (err error) {
	// A copy of a directory without state is an empty disk, and may still found a cluster.
	if hasState {
		if s.diskEvidence, err = s.directory.LoadEvidence(); err != nil {
			return err
		}
	}
	switch tail.State {
	case wal.TailInvalid:
		s.diskEvidence.HasDroppedTail = true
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
	if err = s.directory.SaveEvidence(s.diskEvidence); volume.IsOutOfSpace(err) {
		disk.HandleNoSpace(err)
		err = s.directory.SaveEvidence(s.diskEvidence)
	}
	if err != nil {
		return fmt.Errorf("record the origin of the data directory: %w", err)
	}
	return nil
}

// clearDiskEvidence tolerates a failure, after which the next start applies the evidence again.
func (s *Server) clearDiskEvidence() {
	if err := s.directory.SaveEvidence(nodeenv.DiskEvidence{}); err != nil {
		s.logger.Warn("cannot record the origin of the data directory", "error", err)
	}
}

// touchOriginPeriodically calls TouchOrigin whenever the log has grown.
func (s *Server) touchOriginPeriodically() {
	var touchedPosition uint64
	for range time.Tick(originTouchInterval) {
		if position := s.log.GetPosition(); position != touchedPosition {
			touchedPosition = position
			if err := s.directory.TouchOrigin(); err != nil && s.warnings.Allow() {
				s.logger.Warn("cannot update the origin of the data directory", "error", err)
			}
		}
	}
}

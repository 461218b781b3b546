package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// diskBytesPerCheckpointByte keeps the log of deletes within half of a small disk's reserve. On a
// full disk they take up to three checkpoint intervals, and the unfilled segments half of another.
const diskBytesPerCheckpointByte = 32

// getCheckpointBytes returns the checkpoint interval for a disk of diskBytes, which is 0 if unknown.
func getCheckpointBytes(configuredBytes, memtableBytes, diskBytes uint64) uint64 {
	// A checkpoint flushes the memtable, however little it holds.
	return min(max(configuredBytes, memtableBytes), cmp.Or(diskBytes, math.MaxUint64)/diskBytesPerCheckpointByte)
}

// openStorage opens the engine and the log. It changes no file until both have passed their checks.
func (s *Server) openStorage(disk *diskMonitor) error {
	memtableBytes, settings := engine.GetMemtableBytes(s.config.CacheBytes, disk.totalBytes.Load()), &s.config.Node.Settings
	settings.CheckpointBytes = getCheckpointBytes(settings.CheckpointBytes, uint64(memtableBytes), uint64(disk.totalBytes.Load()))
	marker, err := s.directory.LoadManifestMarker()
	if err != nil {
		return err
	}
	s.store, err = engine.OpenPebble(s.directory.GetStatePath(), engine.PebbleOptions{
		CacheBytes: s.config.CacheBytes, MemtableBytes: memtableBytes, DiskBytes: disk.totalBytes.Load(),
		Logger: s.logger, Fatal: s.exitOnError, Space: disk, OpenFileCount: s.limits.engineFileCount,
		ManifestMarker: marker, CheckContent: func(content engine.Getter) error { return s.openLog(content, disk) },
	})
	_, isCorrupt := errors.AsType[*wal.CorruptionError](err)
	if isCorrupt || errors.Is(err, wal.ErrIncomplete) || errors.Is(err, engine.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: put the files back, or empty the whole data directory", err)
	}
	if err == nil {
		disk.log.Store(s.log)
		go disk.trackBacklog(s.store)
	}
	return err
}

// openLog refuses a log that has lost files. The engine would otherwise pass for a
// current replica, without the entries that it has acknowledged since its last flush.
func (s *Server) openLog(store engine.Getter, disk *diskMonitor) error {
	hasState, err := storage.IsInitialized(store)
	if err != nil {
		return err
	}
	marker, err := s.directory.LoadLogMarker()
	if err != nil {
		return err
	}
	s.log, err = wal.Open(s.directory.GetLogPath(), wal.Options{
		Fatal: s.exitOnError, HandleNoSpace: disk.HandleNoSpace, TruncationBytes: int(s.config.Node.Settings.CheckpointBytes),
		MustExist: hasState, MustBeWhole: hasState && storage.LoadClusterRecord(store).GetClusterIdentity() != "",
		MustBeEmpty: !hasState, SyncMarker: marker,
		HandleTail: func(tail wal.Tail) error { return s.recordDiskEvidence(tail, hasState, disk) },
	})
	if errors.Is(err, wal.ErrNotEmpty) {
		return fmt.Errorf("%s holds a log, but %s is empty: restore it, or empty the whole data directory", s.directory.GetLogPath(), s.directory.GetStatePath())
	}
	return err
}

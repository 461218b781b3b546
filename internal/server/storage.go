package server

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/wal"
)

// openStorage opens the engine and the log. It changes no file until both have passed their checks.
func (s *Server) openStorage(disk *diskMonitor) error {
	memtableBytes, settings := engine.GetMemtableBytes(s.config.CacheBytes, disk.totalBytes.Load()), &s.config.Node.Settings
	// A checkpoint flushes the memtable, however little it holds.
	settings.CheckpointBytes = max(settings.CheckpointBytes, uint64(memtableBytes))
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
	})
	if errors.Is(err, wal.ErrNotEmpty) {
		return fmt.Errorf("%s holds a log, but %s is empty: restore it, or empty the whole data directory", s.directory.GetLogPath(), s.directory.GetStatePath())
	}
	return err
}

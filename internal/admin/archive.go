package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// These rows of the metadata partition hold an api.ArchiveRecord, an api.ArchiveProgress, an
// api.BaseCopy for each shard, and an api.CompleteBase.
const (
	ArchiveKey = "archive"
	// ArchiveProgressKey is also the prefix of the rows that change too often to be audited.
	ArchiveProgressKey = "archive/progress"
	lastBackupKey      = "last-backup"
)

// GetBaseCopyKey returns the row with the incomplete base copy of shard.
func GetBaseCopyKey(shard uint32) string { return fmt.Sprintf("%s/%d", ArchiveProgressKey, shard) }

// ReadMessage decodes a row of the metadata partition. An absent one is an empty message.
func (a *Admin) ReadMessage(ctx context.Context, key string, message proto.Message) error {
	stored, err := a.readMetadata(ctx, key)
	if err != nil {
		return err
	}
	return proto.Unmarshal(stored.Value, message)
}

var errUnchanged = errors.New("row is unchanged")

// UpdateMessage decodes a row into message, and atomically stores what change makes of it, unless that
// returns an error. It repeats both after a conflict.
func (a *Admin) UpdateMessage(ctx context.Context, key string, message proto.Message, change func() error) error {
	err := a.updateMetadata(ctx, key, func(stored *api.Value) ([]byte, error) {
		if err := proto.Unmarshal(stored.Value, message); err != nil {
			return nil, err
		}
		previous := proto.Clone(message)
		if err := change(); err != nil || proto.Equal(previous, message) {
			return nil, cmp.Or(err, errUnchanged)
		}
		return api.MustMarshal(message), nil
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// RecordBackup notes that a complete backup has the rows of timestamp.
func (a *Admin) RecordBackup(ctx context.Context, timestamp int64) error {
	last := &api.CompleteBase{}
	return a.UpdateMessage(ctx, lastBackupKey, last, func() error {
		last.Timestamp = timestamp
		return nil
	})
}

// BackupStatus is what a cluster knows of its backups and its archive.
type BackupStatus struct {
	Record *api.ArchiveRecord
	// Shards has one element for each shard of Record.Generation.
	Shards []*api.ShardProgress
	// GenerationError is that of api.ArchiveProgress.
	GenerationError string
	// LastBackupTimestamp is that of the latest full backup or base copy, or 0.
	LastBackupTimestamp int64
	// Time is the present for the lag and the age. In a node it is the clamped clock.
	Time int64
}

// GetBackupStatus needs only the metadata partition.
func (a *Admin) GetBackupStatus(ctx context.Context) (*BackupStatus, error) {
	status, progress, last := &BackupStatus{Record: &api.ArchiveRecord{}}, &api.ArchiveProgress{}, &api.CompleteBase{}
	for _, row := range []struct {
		key     string
		message proto.Message
	}{{ArchiveKey, status.Record}, {ArchiveProgressKey, progress}, {lastBackupKey, last}} {
		if err := a.ReadMessage(ctx, row.key, row.message); err != nil {
			return nil, err
		}
	}
	status.Time, status.GenerationError = a.platform.GetWallTime(), progress.GenerationError
	generation := status.Record.Generation
	if status.LastBackupTimestamp = last.Timestamp; progress.GenerationId == generation.GetId() {
		status.Shards = progress.Shards
		return status, nil
	}
	for range generation.GetShardStarts() {
		status.Shards = append(status.Shards, &api.ShardProgress{Timestamp: generation.StartTimestamp, CompleteTime: status.Record.Previous.GetCompleteTime()})
	}
	return status, nil
}

// GetLastBase returns the latest base copy that can be restored, or nil.
func (s *BackupStatus) GetLastBase() *api.CompleteBase {
	if bases := s.Record.Bases; len(bases) > 0 {
		return bases[len(bases)-1]
	}
	return nil
}

// HasCurrentBase reports whether the base copy of the current generation can be restored.
func (s *BackupStatus) HasCurrentBase() bool {
	return s.Record.Generation != nil && s.GetLastBase().GetGenerationId() == s.Record.Generation.Id
}

// GetArchived returns how far all shards of the current generation have archived their changes.
func (s *BackupStatus) GetArchived() *api.ShardProgress {
	if len(s.Shards) == 0 {
		return &api.ShardProgress{}
	}
	lowest := &api.ShardProgress{Timestamp: math.MaxInt64, CompleteTime: math.MaxInt64}
	for _, shard := range s.Shards {
		lowest.Timestamp, lowest.CompleteTime = min(lowest.Timestamp, shard.Timestamp), min(lowest.CompleteTime, shard.CompleteTime)
	}
	return lowest
}

// GetRestorable returns a timestamp up to which the archive can be restored. It is 0 before the first base copy.
func (s *BackupStatus) GetRestorable() *api.ShardProgress {
	if base := s.GetLastBase(); base != nil && base.FeedId == s.Record.Generation.GetFeed().GetId() {
		return s.GetArchived()
	}
	return s.Record.Previous
}

// GetLag returns the period whose commits a restore could lack. Before the first base copy it counts from the start.
func (s *BackupStatus) GetLag() time.Duration {
	return time.Duration(max(s.Time-s.GetRestorable().GetCompleteTime(), 0))
}

// GetBackupAge returns the time since LastBackupTimestamp.
func (s *BackupStatus) GetBackupAge() time.Duration {
	return time.Duration(max(s.Time-s.LastBackupTimestamp, 0))
}

// GetError returns the failure of some shard that has not made progress since, or else GenerationError.
func (s *BackupStatus) GetError() string {
	for _, shard := range s.Shards {
		if failure := cmp.Or(shard.LogError, shard.BaseError); failure != "" {
			return failure
		}
	}
	return s.GenerationError
}

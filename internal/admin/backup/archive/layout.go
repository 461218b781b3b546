package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

const (
	generationName     = "generation"
	baseDirectory      = "base"
	manifestDirectory  = "manifests"
	referenceDirectory = "references"
	logDirectory       = "log"
	digestDirectory    = "digests"
	endDirectory       = "ends"
	probeDirectory     = "probes"
	// maxShardCount bounds what the name of a foreign file can allocate.
	maxShardCount = 1 << 20
)

// formatNumber sorts like its argument.
func formatNumber(number int64) string { return fmt.Sprintf("%019d", number) }

// parseNumbers returns the first count fields of name. It fails for the files of other programs.
func parseNumbers(name string, count int) (numbers []int64, ok bool) {
	fields := strings.Split(name, "-")
	for index := 0; index < count && index < len(fields); index++ {
		if number, err := strconv.ParseInt(fields[index], 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, len(numbers) == count
}

// FormatTimestamp returns a value for --as-of.
func FormatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

func getLogDirectory(generationID int64, shard uint32) string {
	return path.Join(formatNumber(generationID), logDirectory, fmt.Sprint(shard))
}

func getBaseDirectory(generationID int64, shard uint32) string {
	return path.Join(formatNumber(generationID), baseDirectory, fmt.Sprint(shard))
}

// GetLogName names the log object with exactly the changes of span.
func GetLogName(span *api.LogSpan) string {
	return path.Join(getLogDirectory(span.GenerationId, span.Shard), formatNumber(span.After)+"-"+formatNumber(span.Until))
}

// NewPieceName returns a unique name.
func NewPieceName(generationID int64, shard uint32, timestamp int64) string {
	return path.Join(getBaseDirectory(generationID, shard), formatNumber(timestamp)+"-"+rand.Text())
}

// GetShardBounds returns a descriptor with only the range of a shard.
func GetShardBounds(generation *api.ArchiveGeneration, shard uint32) *api.Descriptor {
	bounds := &api.Descriptor{Start: generation.ShardStarts[shard]}
	if int(shard)+1 < len(generation.ShardStarts) {
		bounds.End = generation.ShardStarts[shard+1]
	}
	return bounds
}

// GetBaseTimestamp returns the highest timestamp of the pieces of base.
func GetBaseTimestamp(base *api.BaseCopy) (timestamp int64) {
	for _, piece := range base.GetPieces() {
		timestamp = max(timestamp, piece.Timestamp)
	}
	return timestamp
}

// WriteGeneration must precede the other objects of generation, and may be repeated.
func (a *Archive) WriteGeneration(ctx context.Context, generation *api.ArchiveGeneration) error {
	return a.writeMessage(ctx, path.Join(formatNumber(generation.GetId()), generationName), generation)
}

// WriteManifest completes the base copy of shard. That of the first shard also deletes abandoned uploads.
func (a *Archive) WriteManifest(ctx context.Context, shard uint32, base *api.BaseCopy) error {
	if shard == 0 {
		// They only take space, and the next base copy tries again.
		_ = a.store.DeleteAbandonedUploads(ctx)
	}
	name := fmt.Sprintf("%d-%s-%s", shard, formatNumber(GetBaseTimestamp(base)), rand.Text())
	if err := a.writeReferences(ctx, name, base); err != nil {
		return err
	}
	return a.writeMessage(ctx, path.Join(formatNumber(base.GenerationId), manifestDirectory, name), base)
}

// WriteEnd records that the archive can restore timestamp, so that the loss of its last objects is detected.
func (a *Archive) WriteEnd(ctx context.Context, generationID, timestamp int64) error {
	return a.writeMessage(ctx, path.Join(formatNumber(generationID), endDirectory, formatNumber(timestamp)), &api.BaseCopy{})
}

// WriteProbe tests the permission to write. Each node has its own object, since S3 servers serialize the writes to one name.
func (a *Archive) WriteProbe(ctx context.Context, nodeID uint64) error {
	return a.writeMessage(ctx, path.Join(probeDirectory, fmt.Sprint(nodeID)), &api.BaseCopy{})
}

// ReadManifest reads one of Plan.ManifestNames.
func (a *Archive) ReadManifest(ctx context.Context, name string) (*api.BaseCopy, error) {
	base := &api.BaseCopy{}
	return base, a.readMessage(ctx, name, base)
}

// ReadPiece passes each row of piece to visit, which may keep it. Only a nil result shows that they were intact.
func (a *Archive) ReadPiece(ctx context.Context, piece *api.BasePiece, visit func(key, value []byte) error) error {
	return a.readBlocks(ctx, piece.ObjectName, func(block []byte) error {
		return VisitChanges(block, func(change *changes.Change) error { return visit(change.Key, change.Value) })
	})
}

// listNumbers returns, in ascending order, the names in directory that begin with count numbers.
func (a *Archive) listNumbers(ctx context.Context, directory string, count int, visit func(name string, numbers []int64)) error {
	names, err := a.store.List(ctx, directory, "")
	for _, name := range names {
		if numbers, ok := parseNumbers(name, count); ok {
			visit(path.Join(directory, name), numbers)
		}
	}
	return err
}

// ListGenerationIDs returns them in ascending order.
func (a *Archive) ListGenerationIDs(ctx context.Context) (ids []int64, err error) {
	err = a.listNumbers(ctx, "", 1, func(name string, numbers []int64) {
		if name == formatNumber(numbers[0]) {
			ids = append(ids, numbers[0])
		}
	})
	return ids, err
}

// listManifests returns the earliest manifest of each shard, or "", and the highest of their timestamps.
func (a *Archive) listManifests(ctx context.Context, generationID int64, shardCount int) (names []string, timestamp int64, err error) {
	names = make([]string, shardCount)
	err = a.listNumbers(ctx, path.Join(formatNumber(generationID), manifestDirectory), 2, func(name string, numbers []int64) {
		if shard := numbers[0]; shard < int64(shardCount) && names[shard] == "" {
			names[shard], timestamp = name, max(timestamp, numbers[1])
		}
	})
	return names, timestamp, err
}

// DeleteGenerationsBefore deletes the oldest first, and none unless base passes CheckBase.
func (a *Archive) DeleteGenerationsBefore(ctx context.Context, base *api.CompleteBase) error {
	ids, err := a.ListGenerationIDs(ctx)
	if err != nil || len(ids) == 0 || ids[0] >= base.GenerationId {
		return err
	}
	err = a.CheckBase(ctx, base, 0)
	for index := 0; index < len(ids) && ids[index] < base.GenerationId && err == nil; index++ {
		// Without its manifests, a partly deleted generation is never chosen for a restore.
		if err = a.store.DeleteTree(ctx, path.Join(formatNumber(ids[index]), manifestDirectory)); err == nil {
			err = a.store.DeleteTree(ctx, formatNumber(ids[index]))
		}
	}
	return err
}

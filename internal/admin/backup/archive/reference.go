package archive

import (
	"context"
	"errors"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

// References show in a listing which pieces a manifest names, since the nodes have no secret key. A count cannot
// replace them: a failed task leaves pieces that no manifest names.

// referenceParallelism hides the latency of remote storage.
const referenceParallelism = 8

func getReferenceDirectory(generationID int64, manifestName string) string {
	return path.Join(formatNumber(generationID), referenceDirectory, path.Base(manifestName))
}

// writeReferences must precede the manifest.
func (a *Archive) writeReferences(ctx context.Context, manifestName string, base *api.BaseCopy) error {
	directory := getReferenceDirectory(base.GenerationId, manifestName)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(referenceParallelism)
	for _, piece := range base.Pieces {
		group.Go(func() error {
			return a.writeMessage(ctx, path.Join(directory, path.Base(piece.ObjectName)), &api.BaseCopy{})
		})
	}
	return group.Wait()
}

// ErrUnknownPieces reports an encrypted manifest without references, as a node of format version 4 writes it.
var ErrUnknownPieces = errors.New("the nodes cannot tell which pieces an encrypted manifest names")

// checkPieces returns ErrLostObject unless storedNames, without directories, has every piece of the manifest.
func (a *Archive) checkPieces(ctx context.Context, generationID int64, manifestName string, storedNames map[string]bool) error {
	names, err := a.listPieceNames(ctx, generationID, manifestName)
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrLostObject, err)
	}
	for _, name := range names {
		if !storedNames[path.Base(name)] {
			return fmt.Errorf("%w: piece %s of %s is missing", ErrLostObject, path.Base(name), manifestName)
		}
	}
	return err
}

func (a *Archive) listPieceNames(ctx context.Context, generationID int64, manifestName string) (names []string, err error) {
	err = a.listNumbers(ctx, getReferenceDirectory(generationID, manifestName), 1, func(name string, _ []int64) { names = append(names, name) })
	if err != nil || len(names) > 0 {
		return names, err
	}
	if !a.canDecrypt() {
		return nil, ErrUnknownPieces
	}
	base, err := a.ReadManifest(ctx, manifestName)
	for _, piece := range base.Pieces {
		names = append(names, piece.ObjectName)
	}
	return names, err
}

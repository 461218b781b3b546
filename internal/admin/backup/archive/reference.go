package archive

import (
	"cmp"
	"context"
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

// checkReferences returns ErrLostObject unless pieceNames, without directories, has every piece of the manifest.
// A node of format version 4 writes no references.
func (a *Archive) checkReferences(ctx context.Context, generationID int64, manifestName string, pieceNames map[string]bool) error {
	var loss error
	err := a.listNumbers(ctx, getReferenceDirectory(generationID, manifestName), 1, func(name string, _ []int64) {
		if !pieceNames[path.Base(name)] {
			loss = fmt.Errorf("%w: piece %s of %s is missing", ErrLostObject, path.Base(name), manifestName)
		}
	})
	return cmp.Or(err, loss)
}

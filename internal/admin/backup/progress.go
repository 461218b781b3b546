package backup

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Options are the settings of Create, Verify and Restore.
type Options struct {
	Directory string
	// Parallelism is the number of files, and of commits, in progress at once, at least 1.
	Parallelism int
	// Progress must not be nil.
	Progress *Progress
}

// Progress is the state of a running operation. It is safe for concurrent use.
type Progress struct{ phase atomic.Pointer[phase] }

// phase is one pass over all data files.
type phase struct {
	name                     string
	fileCount                int
	doneFileCount, doneBytes atomic.Int64
}

func (p *Progress) startPhase(name string, fileCount int) *phase {
	started := &phase{name: name, fileCount: fileCount}
	p.phase.Store(started)
	return started
}

// Write counts data as processed.
func (p *Progress) Write(data []byte) (int, error) {
	p.phase.Load().doneBytes.Add(int64(len(data)))
	return len(data), nil
}

func (p *Progress) String() string {
	current := p.phase.Load()
	if current == nil {
		return "waiting for the cluster"
	}
	return fmt.Sprintf("%s: %d of %d files, %.1f MB", current.name, current.doneFileCount.Load(), current.fileCount, float64(current.doneBytes.Load())/1e6)
}

// processFiles calls process for each file in parallel, until one call fails.
func (o Options) processFiles(ctx context.Context, phaseName string, m *Manifest, process func(ctx context.Context, fileIndex int) error) error {
	current := o.Progress.startPhase(phaseName, len(m.Files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.Parallelism)
	for index := range m.Files {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			defer current.doneFileCount.Add(1)
			return process(ctx, index)
		})
	}
	return group.Wait()
}

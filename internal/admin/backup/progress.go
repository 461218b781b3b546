package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Options are the settings of Create, Verify and Restore.
type Options struct {
	// Directory may also be the URL of an archive.
	Directory string
	// KeyPath names the key file of an encrypted archive.
	KeyPath string
	// Timestamp selects an instant of an archive. 0 is the latest.
	Timestamp int64
	// ReadsLocally makes this process read an archive, instead of the nodes.
	ReadsLocally bool
	// Parallelism is the number of files, and of commits, in progress at once, at least 1.
	Parallelism int
	// Progress must not be nil.
	Progress *Progress
}

// Progress is the state of a running operation. It is safe for concurrent use.
type Progress struct {
	phase atomic.Pointer[phase]
	// failure is a recent one after which the operation continues.
	failure atomic.Pointer[error]
}

// failureDisplayPeriod outlasts the pause between two failures of one wait.
const failureDisplayPeriod = 30 * time.Second

func (p *Progress) recordFailure(err error) {
	p.failure.Store(&err)
	time.AfterFunc(failureDisplayPeriod, func() { p.failure.CompareAndSwap(&err, nil) })
}

// phase is one pass over all data files.
type phase struct {
	name                                    string
	fileCount                               int
	doneFileCount, doneBytes, readBackBytes atomic.Int64
}

func (p *Progress) startPhase(name string, fileCount int) *phase {
	started := &phase{name: name, fileCount: fileCount}
	p.phase.Store(started)
	return started
}

// Write counts data as processed.
func (p *Progress) Write(data []byte) (int, error) {
	p.addBytes(int64(len(data)))
	return len(data), nil
}

func (p *Progress) addBytes(byteCount int64) { p.phase.Load().doneBytes.Add(byteCount) }

func (p *Progress) addReadBackBytes(byteCount int64) { p.phase.Load().readBackBytes.Add(byteCount) }

func (p *Progress) String() string {
	if last := p.failure.Load(); last != nil {
		return fmt.Sprintf("%s; retrying after %q", p.describePhase(), *last)
	}
	return p.describePhase()
}

func (p *Progress) describePhase() string {
	current := p.phase.Load()
	if current == nil {
		return "starting"
	}
	text := fmt.Sprintf("%s: %d of %d parts, %.1f MB", current.name, current.doneFileCount.Load(), current.fileCount, float64(current.doneBytes.Load())/1e6)
	if byteCount := current.readBackBytes.Load(); byteCount > 0 {
		text += fmt.Sprintf(", %.1f MB read back", float64(byteCount)/1e6)
	}
	return text
}

// processFiles calls process for each file in parallel, until one call fails.
func (o Options) processFiles(ctx context.Context, phaseName string, fileCount, parallelism int, process func(ctx context.Context, fileIndex int) error) error {
	current := o.Progress.startPhase(phaseName, fileCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for index := range fileCount {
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

// Package interruptible lets a caller return from file I/O that blocks, as on a pipe or on a network file system
// whose server is down. Nothing can end such a system call, so its goroutine remains until it returns.
package interruptible

import (
	"context"
	"os"
	"slices"
	"time"
)

// gracePeriod lets a working file system complete a call, so that its caller cleans up before the process exits.
const gracePeriod = 500 * time.Millisecond

// Call returns the result of call, or the cause of ctx if call still runs shortly after the end of ctx.
// discard, if not nil, then gets its successful result. path is for FindBlockedPath.
func Call[T any](ctx context.Context, path string, call func() (T, error), discard func(T)) (value T, err error) {
	defer trackCall(ctx, path)()
	var result T
	errs, isAbandoned := make(chan error), make(chan struct{})
	go func() {
		var err error
		result, err = call()
		select {
		case errs <- err:
		case <-isAbandoned:
			if err == nil && discard != nil {
				discard(result)
			}
		}
	}()
	select {
	case err := <-errs:
		return result, err
	case <-ctx.Done():
	}
	select {
	case err := <-errs:
		return result, err
	case <-time.After(gracePeriod):
		close(isAbandoned)
		return value, context.Cause(ctx)
	}
}

// Run is Call without a result.
func Run(ctx context.Context, path string, run func() error) error {
	_, err := Call(ctx, path, func() (struct{}, error) { return struct{}{}, run() }, nil)
	return err
}

// OpenFile is os.OpenFile.
func OpenFile(ctx context.Context, path string, flag int, mode os.FileMode) (*os.File, error) {
	return Call(ctx, path, func() (*os.File, error) { return os.OpenFile(path, flag, mode) }, func(file *os.File) { _ = file.Close() })
}

// File reads and writes until the end of its context. It is not safe for concurrent use.
type File struct {
	ctx  context.Context
	file *os.File
	// buffer replaces the caller's, since an abandoned call still uses it.
	buffer []byte
}

// NewFile returns the File of file in ctx.
func NewFile(ctx context.Context, file *os.File) *File { return &File{ctx: ctx, file: file} }

func (f *File) Read(data []byte) (int, error) {
	if err := context.Cause(f.ctx); err != nil {
		return 0, err
	}
	f.buffer = slices.Grow(f.buffer[:0], len(data))[:len(data)]
	byteCount, err := Call(f.ctx, f.file.Name(), func() (int, error) { return f.file.Read(f.buffer) }, nil)
	return copy(data, f.buffer[:byteCount]), err
}

func (f *File) Write(data []byte) (int, error) {
	if err := context.Cause(f.ctx); err != nil {
		return 0, err
	}
	f.buffer = append(f.buffer[:0], data...)
	return Call(f.ctx, f.file.Name(), func() (int, error) { return f.file.Write(f.buffer) }, nil)
}

// Sync is os.File.Sync.
func (f *File) Sync() error { return Run(f.ctx, f.file.Name(), f.file.Sync) }

// Close also closes the file after the end of the context.
func (f *File) Close() error { return Run(f.ctx, f.file.Name(), f.file.Close) }

package wal

import (
	"errors"
	"os"

	"github.com/handoffdb/handoffdb/internal/base/poller"
)

// directWriter is never created on macOS, where only a separate sync flushes the drive's cache.
type directWriter struct{}

func newDirectWriter(*poller.Waiter) *directWriter { return nil }

func (*directWriter) openFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func (*directWriter) writeDurably(*os.File, []byte, int) error { return errors.ErrUnsupported }

func (*directWriter) close() error { return nil }

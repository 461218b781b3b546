package main

import (
	"bytes"
	"context"
	"os"

	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// interruptibleOutput is the standard output. It abandons a write that blocks after ctx has ended, so that the
// command can release its locks and snapshots. Unlike an interruptible.File, it then still prints a result.
type interruptibleOutput struct{ ctx context.Context }

func (o interruptibleOutput) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return interruptible.Call(o.ctx, os.Stdout.Name(), func() (int, error) { return os.Stdout.Write(data) }, nil)
}

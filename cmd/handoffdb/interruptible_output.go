package main

import (
	"bytes"
	"context"
	"os"

	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// interruptibleOutput is the standard output or error. It abandons a write that blocks after ctx has ended, so that the
// command can release its locks and snapshots. Unlike an interruptible.File, it then still prints a result.
type interruptibleOutput struct {
	ctx  context.Context
	file *os.File
}

func (o interruptibleOutput) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return interruptible.Call(o.ctx, o.file.Name(), func() (int, error) { return o.file.Write(data) }, nil)
}

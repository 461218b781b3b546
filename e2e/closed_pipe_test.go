package e2e

import (
	"context"
	"os"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestCommandCleansUpAfterItsOutputIsClosed(t *testing.T) {
	const expectedExitCode = 141
	c := startCluster(t)
	c.commitRows(rows{"alice": "100", "zoe": "100"})
	reader, writer, err := os.Pipe()
	c.requireSuccess(err)
	c.requireSuccess(reader.Close())
	defer writer.Close()
	for _, arguments := range [][]string{{"scan", "", ""}, {"txn", "-e", "put alice 0"}} {
		command := c.newCommand(arguments...)
		command.Stdout = writer
		// A process that a signal has ended has no exit code, and has run no deferred call.
		if err := command.Run(); command.ProcessState.ExitCode() != expectedExitCode {
			t.Errorf("%s ended with %v, expected exit code %d", arguments[0], err, expectedExitCode)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, api.IdleTimeout*9/10)
	defer cancel()
	c.requireSuccess(c.store.Put(ctx, []byte("alice"), []byte("90")))
}

package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// interruptCommand requires one signal to end a command, with an error that does not blame its data.
func (c *testCluster) interruptCommand(command *exec.Cmd, waitUntilBlocked func()) {
	c.t.Helper()
	var output strings.Builder
	command.Stderr = &output
	c.requireSuccess(command.Start())
	waitUntilBlocked()
	c.requireSuccess(command.Process.Signal(os.Interrupt))
	require.Error(c.t, command.Wait())
	require.NoError(c.t, c.ctx.Err(), "%v ignored the signal", command.Args)
	require.NotContains(c.t, output.String(), "damaged")
}

// A pipe that nobody serves blocks as a mount without its server does.
func TestOneSignalEndsCommandsWhoseFilesBlock(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(generateRows("doc/", 2<<20))
	interruptReader := func(pipePath string, arguments ...string) {
		command, scratchDirectory := c.newCommand(arguments...), t.TempDir()
		command.Env = append(os.Environ(), "TMPDIR="+scratchDirectory)
		c.interruptCommand(command, func() {
			pipe := c.openPipe(pipePath)
			t.Cleanup(func() { _ = pipe.Close() })
		})
		entries, err := os.ReadDir(scratchDirectory)
		require.NoError(t, err)
		require.Empty(t, entries, "scratch files of %v", arguments)
	}
	directory, pipePath, _ := c.copyBackupWithPipe(c.createBackup(), "000000.rows")
	interruptReader(pipePath, "backup", "verify", directory)

	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("stop", destination)
	piecePath := listFiles(t, destination, "*/base/0/*")[0]
	require.NoError(t, os.Remove(piecePath))
	require.NoError(t, syscall.Mkfifo(piecePath, 0o600))
	interruptReader(piecePath, "backup", "verify", destination)

	pipePath = filepath.Join(t.TempDir(), "rows")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	command := c.newCommand("import", pipePath)
	c.interruptCommand(command, func() {
		pipe := c.openPipe(pipePath)
		t.Cleanup(func() { _ = pipe.Close() })
		// The pipe takes less, so the command has connected and is reading.
		_, err := pipe.WriteString(strings.Repeat(`{"key":"alice","value":"1"}`+"\n", 10_000))
		require.NoError(t, err)
	})

	command = c.newCommand("export", "-")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	c.interruptCommand(command, func() {
		_, err := output.Read(make([]byte, 1))
		require.NoError(t, err)
	})
}

func TestProgressSaysWhatCommandWaitsFor(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	requireProgress := func(expected string, arguments ...string) {
		command := c.newCommand(arguments...)
		command.Stderr = nil
		output, err := command.StderrPipe()
		require.NoError(t, err)
		c.requireSuccess(command.Start())
		for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), expected); {
			require.True(t, lines.Scan(), "%v has ended without the progress %q", arguments, expected)
		}
		c.requireSuccess(command.Process.Signal(os.Interrupt))
		require.Error(t, command.Wait())
		require.NoError(t, c.ctx.Err(), "%v ignored the signal", arguments)
	}
	directory, pipePath, _ := c.copyBackupWithPipe(c.createBackup(), "000000.rows")
	requireProgress(`waiting for "`+pipePath, "backup", "restore", directory)

	c.switchLeaders(1)
	c.requireSuccess(c.Kill(2))
	c.requireSuccess(c.Kill(3))
	outputDirectory := t.TempDir()
	requireProgress("handoffdb diagnose", "export", filepath.Join(outputDirectory, "rows"))
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

package datadir

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/util/memoryholder"
)

const ownedPathVariable = "DATADIR_TEST_OWNED_PATH"

// runOwner prints the process ID of its memory holder, and then waits for its input to end.
func runOwner(t *testing.T, path string) {
	directory, err := Open(path, "wallet", 2)
	require.NoError(t, err)
	defer directory.Close()
	_, err = memoryholder.Start(directory.GetLockFile())
	require.NoError(t, err)
	childLists, err := filepath.Glob("/proc/self/task/*/children")
	require.NoError(t, err)
	for _, childList := range childLists {
		content, _ := os.ReadFile(childList) // The thread may have ended.
		fmt.Print(string(content))
	}
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// startOwner runs the calling test again, as the owner of path. killOwner returns once that process has closed its output.
func startOwner(t *testing.T, path string) (holder *os.Process, killOwner func()) {
	owner := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	owner.Env = append(os.Environ(), ownedPathVariable+"="+path)
	// In its own session, the holder gets no SIGCONT for an orphaned process group.
	owner.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	_, err := owner.StdinPipe()
	require.NoError(t, err)
	output, err := owner.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, owner.Start())
	var holderID int
	_, err = fmt.Fscanln(output, &holderID)
	require.NoError(t, err)
	holder, err = os.FindProcess(holderID)
	require.NoError(t, err)
	t.Cleanup(func() { _ = holder.Kill() }) // It fails if the holder has ended.
	require.Eventually(t, func() bool {
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", holderID))
		return len(descriptors) == 2
	}, time.Minute, time.Millisecond)
	ownerID, err := GetOwnerPID(path)
	require.NoError(t, err)
	require.Equal(t, owner.Process.Pid, ownerID)
	return holder, func() {
		require.NoError(t, owner.Process.Kill())
		_, err = io.ReadAll(output)
		require.NoError(t, err)
		require.Error(t, owner.Wait())
	}
}

// startOpening returns the result of opening and closing path.
func startOpening(path string) <-chan error {
	opened := make(chan error, 1)
	go func() {
		directory, err := Open(path, "wallet", 2)
		if err == nil {
			err = directory.Close()
		}
		opened <- err
	}()
	return opened
}

func TestKilledOwnerClosesDescriptorsBeforeItsDirectoryIsReleased(t *testing.T) {
	if path := os.Getenv(ownedPathVariable); path != "" {
		runOwner(t, path)
		return
	}
	path := t.TempDir()
	holder, killOwner := startOwner(t, path)
	// A second writer of its pipe delays the holder's end, as an asynchronous write would.
	pipe, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/0", holder.Pid), os.O_WRONLY, 0)
	require.NoError(t, err)
	killOwner()

	lock, err := os.OpenFile(filepath.Join(path, lockFile), os.O_RDWR, 0)
	require.NoError(t, err)
	require.ErrorIs(t, unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}), unix.EAGAIN, "the lock of format version 3")
	require.NoError(t, lock.Close())
	opened := startOpening(path)
	require.Never(t, func() bool { return len(opened) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, pipe.Close())
	require.NoError(t, <-opened)
}

func TestStoppedHolderReleasesDirectoryOfKilledOwner(t *testing.T) {
	if path := os.Getenv(ownedPathVariable); path != "" {
		runOwner(t, path)
		return
	}
	path := t.TempDir()
	holder, killOwner := startOwner(t, path)
	require.NoError(t, holder.Signal(unix.SIGSTOP))
	killOwner()
	opened := startOpening(path)
	require.Eventually(t, func() bool { return len(opened) > 0 }, 30*time.Second, time.Millisecond)
	require.NoError(t, <-opened)
}

package memoryholder

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Start creates the holder, which keeps file open until the kernel has completed the asynchronous
// writes of this process. A process calls it once. stop returns once the holder has ended. It must
// precede an exec, after which a stopped holder would keep file open.
func Start(file *os.File) (stop func(), err error) {
	// After an exec, this reaps the previous holder. Otherwise it fails with ECHILD.
	_, _ = unix.Wait4(-1, nil, unix.WCLONE, nil)
	// The write end stays open for the life of this process.
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return func() {}, os.NewSyscallError("pipe2", err)
	}
	defer unix.Close(pipe[0])
	// The holder inherits the mask of this thread. A signal handler would run on memory of the parent.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allSignals, previousMask := unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, unix.Sigset_t{}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, &previousMask); err != nil {
		return func() {}, os.NewSyscallError("rt_sigprocmask", err)
	}
	result := cloneHolder(uintptr(pipe[0]), file.Fd())
	runtime.KeepAlive(file)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil) // The same call has just succeeded.
	if result < 0 {
		return func() {}, os.NewSyscallError("clone", unix.Errno(-result))
	}
	return func() {
		// Both fail only if the holder has been reaped. Without it, the process releases its memory before file.
		_ = unix.Kill(result, unix.SIGKILL)
		_, _ = unix.Wait4(result, nil, unix.WCLONE, nil)
	}, nil
}

// cloneHolder returns the holder's process ID, or a negated error number.
func cloneHolder(pipeDescriptor, keptDescriptor uintptr) int

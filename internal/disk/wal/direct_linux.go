package wal

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/base/poller"
)

// submitRetryDelay follows an io_submit for which the kernel lacked memory.
const submitRetryDelay = time.Millisecond

// controlBlock and completionEvent are struct iocb and struct io_event of linux/aio_abi.h.
type controlBlock struct {
	_                      [2]uint64
	opcode, _              uint16
	descriptor             uint32
	buffer, length, offset uint64
	_                      uint64
	flags, eventDescriptor uint32
}

type completionEvent struct {
	_         [2]uint64
	result, _ int64
}

// directWriter writes groups with io_submit, past the page cache, and waits for them in the
// network poller. It has one write in flight at most.
type directWriter struct {
	waiter  *poller.Waiter
	context uintptr
	// data keeps the buffer of the write in flight reachable.
	data []byte
	// alignedBuffer holds a copy of a group whose address is not a multiple of blockBytes.
	alignedBuffer []byte
	block         controlBlock
	event         completionEvent
	// isComplete and submit are bound once, to spare allocations. Tests replace submit.
	isComplete func() bool
	submit     func(file *os.File, data []byte, offset int) (int, error)
}

// newDirectWriter returns nil if the kernel has no asynchronous I/O, or fs.aio-max-nr is reached.
func newDirectWriter(waiter *poller.Waiter) *directWriter {
	w := &directWriter{waiter: waiter}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return nil
	}
	w.isComplete, w.submit = w.collectEvent, w.submitWrite
	return w
}

// openFile opens a segment for writeDurably.
func (w *directWriter) openFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	// Neither call affects durability. Without O_DIRECT, io_submit returns after the sync.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	return file, nil
}

// writeDurably requires that offset and the length of group are multiples of blockBytes.
func (w *directWriter) writeDurably(file *os.File, group []byte, offset int) error {
	for data := w.alignBuffer(group); len(data) > 0; {
		byteCount, err := w.submit(file, data, offset)
		// After a short write, the next one starts at a block boundary and reports the cause.
		if byteCount -= byteCount % blockBytes; byteCount == 0 && err == nil {
			err = io.ErrShortWrite
		}
		switch {
		case err == nil, errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EAGAIN):
			time.Sleep(submitRetryDelay)
		case errors.Is(err, unix.EINVAL) && disableDirectIO(file):
			// The device's sectors exceed blockBytes, so only the page cache can write a group.
		default:
			return &fs.PathError{Op: "write", Path: file.Name(), Err: err}
		}
		data, offset = data[byteCount:], offset+byteCount
	}
	return nil
}

// disableDirectIO reports whether it has removed O_DIRECT from file.
func disableDirectIO(file *os.File) bool {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_DIRECT == 0 {
		return false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags&^unix.O_DIRECT)
	return err == nil
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// alignBuffer copies only small groups, since the allocator aligns large buffers to pages.
func (w *directWriter) alignBuffer(group []byte) []byte {
	if getAddress(group)%blockBytes == 0 {
		return group
	}
	if len(w.alignedBuffer) < len(group) {
		buffer := make([]byte, len(group)+blockBytes)
		w.alignedBuffer = buffer[-getAddress(buffer)%blockBytes:]
	}
	return w.alignedBuffer[:copy(w.alignedBuffer, group)]
}

func (w *directWriter) submitWrite(file *os.File, data []byte, offset int) (int, error) {
	const opcodeWrite, flagSignalsEventDescriptor = 1, 1
	w.data, w.block = data, controlBlock{
		opcode: opcodeWrite, descriptor: uint32(file.Fd()), buffer: uint64(getAddress(data)), length: uint64(len(data)), offset: uint64(offset),
		flags: flagSignalsEventDescriptor, eventDescriptor: uint32(w.waiter.GetEventDescriptor()),
	}
	defer func() { w.data = nil }()
	// io_submit blocks on a frozen file system or a stalled journal, so it must not be a raw call.
	blocks := [1]*controlBlock{&w.block}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&blocks))); errno != 0 {
		return 0, errno
	}
	if w.waiter.WaitUntil(w.isComplete); w.event.result < 0 {
		return 0, unix.Errno(-w.event.result)
	}
	return int(w.event.result), nil
}

func (w *directWriter) collectEvent() (isComplete bool) {
	var timeout unix.Timespec
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&w.event)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 && errno != unix.EINTR {
		w.event.result = -int64(errno)
		return true
	}
	return eventCount == 1
}

func (w *directWriter) close() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}

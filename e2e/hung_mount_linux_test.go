package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The operation codes of the FUSE protocol.
const (
	fuseLookup, fuseForget, fuseGetAttributes, fuseOpen, fuseRead, fuseWrite = 1, 2, 3, 14, 15, 16
	fuseSync, fuseFlush, fuseInit, fuseCreate, fuseInterrupt, fuseForgetMany = 20, 25, 26, 35, 36, 42
)

// hungMountFileName is the only file that a lookup finds.
const hungMountFileName = "existing"

// answerFuseRequest returns the body of the response, in which each field that is not set here is 0.
func answerFuseRequest(opcode uint32, nodeID uint64, body []byte) (response []byte, errno syscall.Errno) {
	const rootID, fileID, directIOFlag = 1, 2, 1
	order := binary.NativeEndian
	newAttributes := func(mode uint32) []byte {
		attributes := make([]byte, 88)
		order.PutUint64(attributes[8:], 1<<20)
		order.PutUint32(attributes[60:], mode|0o700)
		order.PutUint32(attributes[64:], 1)
		return attributes
	}
	entry := append(append(order.AppendUint64(nil, fileID), make([]byte, 32)...), newAttributes(syscall.S_IFREG)...)
	opened := order.AppendUint32(order.AppendUint32(make([]byte, 8), directIOFlag), 0)
	switch {
	case opcode == fuseInit:
		return append(order.AppendUint32(order.AppendUint32(nil, 7), 22), make([]byte, 16)...), 0
	case opcode == fuseLookup && string(body) != hungMountFileName+"\x00":
		return nil, syscall.ENOENT
	case opcode == fuseLookup:
		return entry, 0
	case opcode == fuseGetAttributes && nodeID == rootID:
		return append(make([]byte, 16), newAttributes(syscall.S_IFDIR)...), 0
	case opcode == fuseGetAttributes:
		return append(make([]byte, 16), newAttributes(syscall.S_IFREG)...), 0
	case opcode == fuseOpen:
		return opened, 0
	case opcode == fuseCreate:
		return append(entry, opened...), 0
	case opcode == fuseWrite:
		return order.AppendUint64(nil, uint64(order.Uint32(body[16:]))), 0
	}
	return nil, syscall.ENOSYS
}

// mountHangingDirectory mounts a file system that stops answering at the first request with lastOpcode, and then closes
// hung. As on a network file system without its server, a call then ends only with its process.
func mountHangingDirectory(t *testing.T, lastOpcode uint32) (directory string, hung <-chan struct{}) {
	const requestHeaderBytes, responseHeaderBytes = 40, 16
	directory = t.TempDir()
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Skipf("open /dev/fuse: %v", err)
	}
	if err := syscall.Mount("hanging", directory, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device)); err != nil {
		require.NoError(t, syscall.Close(device))
		t.Skipf("mount a FUSE file system: %v", err)
	}
	var server sync.WaitGroup
	t.Cleanup(func() {
		require.NoError(t, syscall.Unmount(directory, syscall.MNT_FORCE|syscall.MNT_DETACH))
		server.Wait()
		require.NoError(t, syscall.Close(device))
	})
	closedIfHung := make(chan struct{})
	server.Go(func() {
		order, request, isHung := binary.NativeEndian, make([]byte, 1<<20), false
		respond := func(requestID uint64, body []byte, errno syscall.Errno) {
			header := order.AppendUint32(order.AppendUint32(nil, uint32(responseHeaderBytes+len(body))), -uint32(errno))
			_, _ = syscall.Write(device, append(order.AppendUint64(header, requestID), body...)) // The request may have ended.
		}
		for {
			byteCount, err := syscall.Read(device, request)
			if err == syscall.EINTR || err == syscall.ENOENT {
				continue
			} else if err != nil {
				return
			}
			opcode, body := order.Uint32(request[4:]), request[requestHeaderBytes:byteCount]
			if opcode == lastOpcode && !isHung {
				isHung = true
				close(closedIfHung)
			}
			switch {
			case opcode == fuseInterrupt:
				respond(order.Uint64(body), nil, syscall.EINTR)
			case opcode == fuseForget, opcode == fuseForgetMany:
			case !isHung || opcode == fuseFlush:
				response, errno := answerFuseRequest(opcode, order.Uint64(request[16:]), body)
				respond(order.Uint64(request[8:]), response, errno)
			}
		}
	})
	return directory, closedIfHung
}

func TestOneSignalEndsImportAndExportOnHungMount(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	for _, testCase := range []struct {
		name, command, fileName string
		lastOpcode              uint32
	}{
		{"first pass", "import", hungMountFileName, fuseRead},
		{"lookup", "export", "rows", fuseLookup},
		{"creation", "export", "rows", fuseCreate},
		{"write", "export", "rows", fuseWrite},
		{"sync", "export", "rows", fuseSync},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout/3)
			defer cancel()
			c := &testCluster{Cluster: c.Cluster, t: t, ctx: ctx}
			directory, hung := mountHangingDirectory(c.t, testCase.lastOpcode)
			c.interruptCommand(c.newCommand(testCase.command, filepath.Join(directory, testCase.fileName)), func() {
				select {
				case <-hung:
				case <-c.ctx.Done():
					c.t.Error("the command has not reached the operation")
				}
			})
		})
	}
}

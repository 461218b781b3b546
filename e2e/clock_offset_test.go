package e2e

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"time"
)

// setClockOffset shifts the wall clock of one node's process, by a patch of its private copy of the vDSO.
// It fails on other platforms than Linux on amd64, and where a parent may not write its child's memory.
func (c *testCluster) setClockOffset(nodeID uint64, offset time.Duration) error {
	pid := c.Nodes[nodeID-1].PID
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	bounds := regexp.MustCompile(`(?m)^(\w+)-(\w+) .*\[vdso\]$`).FindSubmatch(mappings)
	if err != nil || bounds == nil || runtime.GOARCH != "amd64" {
		return errors.Join(errors.ErrUnsupported, err)
	}
	start, _ := strconv.ParseInt(string(bounds[1]), 16, 64)
	end, _ := strconv.ParseInt(string(bounds[2]), 16, 64)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return err
	}
	library, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return err
	}
	symbols, err := library.DynamicSymbols()
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" })
	if index < 0 {
		return errors.Join(errors.ErrUnsupported, err)
	}
	entry, stubAddress := start+int64(symbols[index].Value), end-64
	// mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz return; add qword [rsi], seconds; return: ret
	stub := append(binary.LittleEndian.AppendUint32([]byte("\xb8\xe4\x00\x00\x00\x0f\x05\x85\xff\x75\x07\x48\x81\x06"), uint32(offset/time.Second)), 0xc3)
	jump := binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(stubAddress-entry-5))
	c.pauseNodes(nodeID)
	if _, err = memory.WriteAt(stub, stubAddress); err == nil {
		_, err = memory.WriteAt(jump, entry)
	}
	return errors.Join(err, c.Resume(nodeID))
}

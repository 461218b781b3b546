//go:build !linux

package hardware

// AdviseHugePages has an effect only on Linux.
func AdviseHugePages([]byte) {}

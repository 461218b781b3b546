package volume

import "github.com/cockroachdb/pebble/v2/vfs"

// newBlockingFile returns file, since macOS makes system calls through its C library.
func newBlockingFile(file vfs.File, _ string) vfs.File { return file }

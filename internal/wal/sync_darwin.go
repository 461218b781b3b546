package wal

import "github.com/cockroachdb/pebble/v2/vfs"

func writeSystemFile(file vfs.File, data []byte, offset int) error {
	return writeDurably(file, data, offset)
}

package changelog

import (
	"encoding/binary"

	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

const arenaChunkBytes = 64 << 10

// Arena is the memory that the logs of one store share. Each has only a few records per flush, so
// buffers of its own would spend most of their time growing. The zero value is empty.
type Arena struct {
	// chunk ends with the body of the last record of lastLog. Its bytes are never overwritten, since reads share them.
	chunk   []byte
	lastLog *Log
	// block and key are reused by each flush.
	block, key []byte
}

// reserveChange makes room for change, and reports whether it will directly follow the previous change of log.
func (a *Arena) reserveChange(log *Log, change *changes.Change) (isAdjacent bool) {
	isAdjacent, a.lastLog = a.lastLog == log, log
	if byteCount := 1 + 2*binary.MaxVarintLen64 + len(change.Key) + len(change.Value) + len(change.End); cap(a.chunk)-len(a.chunk) < byteCount {
		a.chunk, isAdjacent = make([]byte, 0, max(byteCount, arenaChunkBytes)), false
	}
	return isAdjacent
}

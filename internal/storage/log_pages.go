package storage

import "github.com/handoffdb/handoffdb/internal/disk/engine"

// DeleteAllLogPages deletes the log entries that a node of format version 1 may have left
// in its engine, if it stopped while another replica received a snapshot.
func DeleteAllLogPages(target engine.Engine) {
	span := makePrefixSpan([]byte{prefixLogPage})
	iterator := target.NewIterator(span)
	defer iterator.Close()
	if iterator.Next() {
		batch := target.NewBatch()
		batch.DeleteRange(span)
		batch.Commit()
	}
}

package sim

import (
	"fmt"

	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// appendChangeRows appends one row for each change in block, since replicas divide a change log differently.
func appendChangeRows(rows [][2]string, block []byte) [][2]string {
	for len(block) > 0 {
		record, remainder, err := changes.DecodeRecord(block)
		for block = remainder; err == nil && len(record.Body) > 0; record.Sequence++ {
			var change changes.Change
			change, record.Body, err = changes.DecodeChange(record.Body)
			rows = append(rows, [2]string{fmt.Sprint("change ", record.Position), fmt.Sprint(record.LogIndex, record.ParticipantCount, change)})
		}
		if err != nil {
			panic(err)
		}
	}
	return rows
}

package api

import "errors"

// MaxRestoreWrites bounds the writes of one Restore, which a loop applies in one turn.
const MaxRestoreWrites = 1024

func (c *requestCheck) checkRestore(restore *Restore) {
	switch step := restore.Step.(type) {
	case nil:
		c.record(errors.New("restore request has no known step"))
	case *Restore_Read:
		c.checkReads(0, &RangeRead{Start: step.Read.GetStart(), End: step.Read.GetEnd()})
		return
	case *Restore_Writes:
		c.checkCount("writes", len(step.Writes.GetWrites()), MaxRestoreWrites)
		for _, write := range step.Writes.GetWrites() {
			c.checkRow(write.Key, write.Value)
		}
	}
	if restore.Generation == 0 {
		c.record(errors.New("restore generation is 0, expected at least 1"))
	}
	if c.partition.Id == MetadataPartitionID {
		c.record(errors.New("the metadata partition is not restored"))
	}
}

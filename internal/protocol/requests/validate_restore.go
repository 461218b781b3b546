package requests

import (
	"errors"

	"github.com/handoffdb/handoffdb/api"
)

func validateRestore(c requestCheck, request *api.Request) error {
	restore := request.GetRestore()
	switch step := restore.Step.(type) {
	case nil:
		c.record(errors.New("restore request has no known step"))
	case *api.Restore_Read:
		c.checkReads(0, &api.RangeRead{Start: step.Read.GetStart(), End: step.Read.GetEnd()})
		return c.err
	case *api.Restore_Writes:
		c.checkCount("writes", len(step.Writes.GetWrites()), api.MaxRestoreWrites)
		for _, write := range step.Writes.GetWrites() {
			c.checkRow(write.Key, write.Value)
		}
	}
	if restore.Generation == 0 {
		c.record(errors.New("restore generation is 0, expected at least 1"))
	}
	if c.partition.Id == api.MetadataPartitionID {
		c.record(errors.New("the metadata partition is not restored"))
	}
	return c.err
}

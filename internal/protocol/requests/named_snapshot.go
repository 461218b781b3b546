package requests

import (
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func validateGetSnapshots(c requestCheck, _ *api.Request) error {
	if c.partition.Id != api.MetadataPartitionID {
		return fmt.Errorf("the catalog of snapshots is in the metadata partition, not in partition %d", c.partition.Id)
	}
	return nil
}

func (c *requestCheck) checkNamedSnapshot(snapshot *api.NamedSnapshot) {
	if snapshot.GetId() == 0 {
		c.record(errors.New("snapshot ID is 0"))
		return
	}
	c.checkKnownFields(snapshot)
	c.record(api.ValidateSnapshotName(snapshot.Name))
	c.record(api.ValidateSnapshotTime(time.Unix(0, snapshot.Timestamp)))
}

func validateUpdateSnapshot(c requestCheck, request *api.Request) error {
	c.record(validateGetSnapshots(c, request))
	switch step := request.GetUpdateSnapshot().GetStep().(type) {
	case nil:
		c.record(errors.New("snapshot update has no known step"))
	case *api.UpdateSnapshot_Add:
		c.checkNamedSnapshot(step.Add)
	}
	return c.err
}

func validateSyncSnapshots(c requestCheck, request *api.Request) error {
	catalog := request.GetSyncSnapshots()
	if catalog == nil || c.partition.Id == api.MetadataPartitionID {
		return errors.New("the pins of named snapshots need a catalog and a user partition")
	}
	c.checkKnownFields(catalog)
	c.checkCount("named snapshots", len(catalog.Snapshots), api.MaxNamedSnapshotCount)
	c.checkCount("requested IDs", len(catalog.RequestedIds), 0)
	for _, snapshot := range catalog.Snapshots {
		c.checkNamedSnapshot(snapshot)
	}
	return c.err
}

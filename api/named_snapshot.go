package api

import (
	"fmt"
	"time"
)

const (
	// MaxNamedSnapshotCount bounds the named snapshots of a cluster, which are part of each partition's state record.
	MaxNamedSnapshotCount = 64
	// maxSnapshotYear keeps a timestamp within an int64.
	maxSnapshotYear = 2200
)

// ValidateSnapshotName checks the name of a snapshot.
func ValidateSnapshotName(name string) error { return validateName("snapshot", name) }

// ValidateSnapshotTime checks the time of a named snapshot.
func ValidateSnapshotTime(at time.Time) error {
	if !at.After(time.Unix(0, 0)) || at.UTC().Year() > maxSnapshotYear {
		return fmt.Errorf("snapshot time is %s, expected a year from 1970 to %d", at.UTC().Format(time.RFC3339), maxSnapshotYear)
	}
	return nil
}

// FindByName returns the snapshot with name, or nil.
func (c *SnapshotCatalog) FindByName(name string) *NamedSnapshot {
	for _, snapshot := range c.GetSnapshots() {
		if snapshot.Name == name {
			return snapshot
		}
	}
	return nil
}

// FindByID returns the snapshot with id, or nil.
func (c *SnapshotCatalog) FindByID(id uint64) *NamedSnapshot {
	for _, snapshot := range c.GetSnapshots() {
		if snapshot.Id == id {
			return snapshot
		}
	}
	return nil
}

package api

import (
	"fmt"
	"time"
)

const (
	// LeaseTimeout is how long the locks of a silent session may block another request.
	LeaseTimeout = 1500 * time.Millisecond
	// MaxLeaseRanges and MaxLeasePartitions keep a RenewLease below LargeMessageBytes, so that it
	// waits for no memory.
	MaxLeaseRanges, MaxLeasePartitions = 1024, 512
)

// Validate returns an error if r is malformed or exceeds a limit.
func (r *RenewLease) Validate() error {
	switch boundCount, partitionCount := len(r.GetRangeBounds()), len(r.GetPartitionIds()); {
	case r.GetSessionId() == 0:
		return fmt.Errorf("session_id is %d, expected another value", r.GetSessionId())
	case boundCount%2 != 0 || boundCount > 2*MaxLeaseRanges:
		return fmt.Errorf("renewal has %d range_bounds, expected an even count of at most %d", boundCount, 2*MaxLeaseRanges)
	case partitionCount > MaxLeasePartitions || len(r.Generations) != partitionCount:
		return fmt.Errorf("renewal has %d partition_ids and %d generations, expected equal counts of at most %d", partitionCount, len(r.Generations), MaxLeasePartitions)
	}
	return nil
}

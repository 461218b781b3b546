package api

// DescribeFault returns what keeps the node as a whole from working, or "". The states of
// its replicas have their own details.
func (s *NodeStatus) DescribeFault() string {
	switch {
	case s.GetDiskState() != DiskState_DISK_STATE_NORMAL:
		return "disk is full: delete rows or add space"
	case s.GetLacksReplicas():
		return "node has started without data, and has not heard of all its partitions yet"
	case s.GetStalled():
		// A build of format version 1 reports a full disk only as a stall.
		return "disk is full or makes no progress"
	}
	return ""
}

package node

import "time"

// CallAfterHandling calls done, on some loop, delay after the requests that are now
// queued for partitionID have been handled.
func (n *Node) CallAfterHandling(partitionID uint64, delay time.Duration, done func()) {
	n.replicas.CallAfterHandling(partitionID, delay, done)
}

// FlushWriteBuffers calls done, on some loop, once the engine has all applied writes.
func (n *Node) FlushWriteBuffers(withHandoffs bool, done func()) {
	n.replicas.FlushWriteBuffers(withHandoffs, done)
}

// CheckpointIfDiskFull truncates the log of a full disk without waiting for its next record.
func (n *Node) CheckpointIfDiskFull() { n.replicas.CheckpointIfDiskFull() }

// IsPreempting reports whether the node cannot keep up with its requests, and hands off its leaders
// first. It is safe for concurrent use.
func (n *Node) IsPreempting() bool { return n.replicas.IsPreempting() }

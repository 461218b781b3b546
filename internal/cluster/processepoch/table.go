// Package processepoch keeps two processes with one node ID from both counting in quorums.
//
// The recovery of a replica is safe only if its node's previous process is never heard again.
// The processes of a node are therefore totally ordered by their epochs. Each node records the
// newest process of every peer in processes.json before it completes the handshake, passes it on
// in recovery replies, and exchanges no message with an older one again. A process votes only
// after all other voters have answered its recovery probes, so by then they refuse its
// predecessors. One of five voters may be omitted; recovery counts protect its quorums (package
// rejoin). The order only has to be the same everywhere: a process that is refused for its
// epoch starts again with a higher one, and so repeats its recovery.
//
// Before a node accepts a new epoch, it dials the peer's known address, and refuses the newcomer
// if another process answers there. A forwarded probe or reply names its sender's process, which
// the destination admits in the same way.
//
// A Table is safe for concurrent use.
package processepoch

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

// Process identifies one run of a node.
type Process struct {
	// Epoch is above 0, and rises with every restart.
	Epoch uint64 `json:"epoch,omitempty"`
	// Incarnation is random, and new after every restart.
	Incarnation uint64 `json:"incarnation"`
}

func (p Process) isOlderThan(other Process) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Incarnation, other.Incarnation)) < 0
}

// IsOlder reports whether process precedes other, which is of the same node or nil.
func IsOlder(process, other *api.NodeProcess) bool {
	return Process{process.GetEpoch(), process.GetIncarnation()}.isOlderThan(Process{other.GetEpoch(), other.GetIncarnation()})
}

// Table holds the newest known process of each node, including the local one.
type Table struct {
	save func(content []byte) error

	mutex  sync.Mutex
	newest map[uint64]Process

	// saveMutex is held during save, and guards saved.
	saveMutex sync.Mutex
	saved     map[uint64]Process
}

// Load returns the table whose last call of save received content, which is empty on a
// new disk. save must replace the content atomically and durably.
func Load(content []byte, save func(content []byte) error) (*Table, error) {
	saved := map[uint64]Process{}
	if len(content) > 0 {
		if err := json.Unmarshal(content, &saved); err != nil {
			return nil, err
		}
	}
	t := &Table{save: save, newest: map[uint64]Process{}, saved: saved}
	maps.Copy(t.newest, saved)
	return t, nil
}

// StartProcess returns the identity of the local process. Its epoch is at least
// minEpoch, and above that of every earlier process on this disk.
func (t *Table) StartProcess(nodeID, minEpoch, incarnation uint64) (Process, error) {
	process := Process{Epoch: max(t.getNewest(nodeID).Epoch+1, minEpoch), Incarnation: incarnation}
	return process, t.recordProcess(nodeID, process)
}

// Admit returns nil once the local node may hear from process, and a *Conflict if it
// may not. It can block on the disk. findRival returns the address at which another
// process of nodeID answers, or "". Safety does not depend on it: it only keeps a second
// process from displacing a working one.
func (t *Table) Admit(nodeID uint64, process Process, findRival func() string) error {
	conflict := Conflict{}
	if process != t.getNewest(nodeID) {
		conflict.RunningAddress = findRival()
	}
	if newest := t.getNewest(nodeID); process.isOlderThan(newest) {
		conflict.NewerEpoch = newest.Epoch
	}
	if conflict != (Conflict{}) {
		return &conflict
	}
	return t.recordProcess(nodeID, process)
}

// IsSuperseded reports whether a newer process of nodeID than process is known.
func (t *Table) IsSuperseded(nodeID uint64, process Process) bool {
	return process.isOlderThan(t.getNewest(nodeID))
}

// ExportProcesses adds the newest processes of the partition's replicas to reply. Its
// receiver may be a new replica, or have lost its table with its disk.
func (t *Table) ExportProcesses(reply *api.RecoveryReply) {
	for _, nodeID := range reply.Partition.ListReplicas() {
		if process := t.getNewest(nodeID); process.Epoch != 0 {
			reply.Processes = append(reply.Processes, &api.NodeProcess{NodeId: nodeID, Epoch: process.Epoch, Incarnation: process.Incarnation})
		}
	}
}

// ImportProcesses merges the processes of reply, and returns the nodes that have a
// newer one. They need no sync, since every start asks for them again.
func (t *Table) ImportProcesses(reply *api.RecoveryReply) (changedNodeIDs []uint64) {
	for _, process := range reply.Processes {
		if t.raiseProcess(process.NodeId, Process{process.Epoch, process.Incarnation}) {
			changedNodeIDs = append(changedNodeIDs, process.NodeId)
		}
	}
	return changedNodeIDs
}

func (t *Table) getNewest(nodeID uint64) Process {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.newest[nodeID]
}

func (t *Table) raiseProcess(nodeID uint64, process Process) (isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isChanged = t.newest[nodeID].isOlderThan(process); isChanged {
		t.newest[nodeID] = process
	}
	return isChanged
}

// recordProcess returns once the disk holds process or a newer one.
func (t *Table) recordProcess(nodeID uint64, process Process) error {
	t.raiseProcess(nodeID, process)
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	if !t.saved[nodeID].isOlderThan(process) {
		return nil
	}
	t.mutex.Lock()
	processes := maps.Clone(t.newest)
	t.mutex.Unlock()
	content, err := json.Marshal(processes)
	if err == nil {
		err = t.save(content)
	}
	if err != nil {
		return fmt.Errorf("record epoch %d of node %d: %w", process.Epoch, nodeID, err)
	}
	t.saved = processes
	return nil
}

package sim

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// CatchUpLogRate is about how many bytes per second StartCatchUpLoad writes.
const CatchUpLogRate = 100_000

// NewCatchUpConfig keeps a twentieth of what is logged during one snapshot in memory.
func NewCatchUpConfig() ClusterConfig {
	config := NewSlowCopyConfig()
	config.Settings.ReplicaLogBytes = CatchUpLogRate / 10
	return config
}

// StartCatchUpLoad writes to partition 1, and moves its leader between nodes 1 and 2.
func (s *Script) StartCatchUpLoad() (stop func()) {
	const writeInterval, switchInterval = 20 * time.Millisecond, 150 * time.Millisecond
	isStopped := false
	repeat := func(interval time.Duration, action func(index uint64) error) *Future {
		return s.Control.StartTask(func() (err error) {
			for index, start := uint64(0), s.Now; err == nil && !isStopped; index++ {
				s.SleepFor(max(0, start+time.Duration(index+1)*interval-s.Now))
				err = action(index)
			}
			return err
		})
	}
	switches := repeat(switchInterval, func(index uint64) error {
		_, err := s.Admin.TransferLeader(s.NewContext(), 1, 2-index%2)
		return err
	})
	// Replicas that skip one of these entries differ in its outcome record.
	writes := repeat(writeInterval, func(uint64) error {
		return s.Store.Apply(s.NewContext(), client.Put(FirstKey, make([]byte, CatchUpLogRate/(time.Second/writeInterval))))
	})
	return func() {
		isStopped = true
		s.RequireSuccess("switch", s.WaitForTask("the switches", switches))
		s.RequireSuccess("write", s.WaitForTask("the writes", writes))
	}
}

// LimitEntryRate makes each data connection to nodeID transmit bytesPerSecond of entries.
func (s *Script) LimitEntryRate(nodeID uint64, bytesPerSecond int) *Filter {
	queueEnds := map[Link]time.Duration{}
	return s.Network.AddFilter(false, func(p *Packet) bool {
		if p.To != nodeID || p.Class != env.ClassData {
			return false
		}
		queueEnds[p.Link] = max(queueEnds[p.Link], s.Now) + time.Duration(GetEntryBytes(p))*time.Second/time.Duration(bytesPerSecond)
		s.Schedule(queueEnds[p.Link]+s.Network.Latency-s.Now, p.Deliver)
		return true
	})
}

// GetRetainedBytes returns the size of a node's retained log.
func (s *Script) GetRetainedBytes(nodeID uint64) (byteCount int64) {
	for _, data := range s.GetMachine(nodeID).Image.Files {
		byteCount += int64(len(data))
	}
	return byteCount
}

func (s *Script) WaitForEmptyRetainedLogs() {
	s.WaitUntil("the retained logs are empty", func() error {
		if byteCount := s.GetRetainedBytes(1) + s.GetRetainedBytes(2); byteCount > 0 {
			return fmt.Errorf("nodes 1 and 2 have %d bytes", byteCount)
		}
		return nil
	})
}

// StopReplica kills node 3 once it has the whole log.
func (s *Script) StopReplica() {
	s.PutValue(FirstKey, "before the absence")
	s.WaitUntilHealthy()
	s.GetMachine(3).CrashProcess(CrashKill)
}

// RunCatchUpLoad returns the largest size of a retained log meanwhile.
func (s *Script) RunCatchUpLoad(duration time.Duration) (maxBytes int64) {
	stopLoad := s.StartCatchUpLoad()
	for deadline := s.Now + duration; s.Now < deadline; s.SleepFor(PollInterval) {
		maxBytes = max(maxBytes, s.GetRetainedBytes(1), s.GetRetainedBytes(2))
	}
	stopLoad()
	return maxBytes
}

// ReturnReplica starts node 3, lets it catch up and lead, and returns its snapshot count.
func (s *Script) ReturnReplica() uint64 {
	s.PutValue(FirstKey, "during the absence")
	s.GetMachine(3).StartProcess()
	s.WaitUntilHealthy()
	s.TransferLeader(1, 3)
	s.RequireValue(s.Store, FirstKey, "during the absence")
	s.WaitForEmptyRetainedLogs()
	return s.GetMetric(3, "snapshots_installed")
}

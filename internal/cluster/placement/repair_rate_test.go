package placement

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// linkBytesPerSecond is what a node sends, and what it receives.
	linkBytesPerSecond = 200e6
	// roundOverhead is the time to observe, plan and act, as a fraction of the pause between rounds.
	roundOverhead = 0.3
)

// repairFigures describes the replacement of all replicas on dead nodes.
type repairFigures struct {
	// minDuration is what the busiest sender's link needs.
	duration, minDuration time.Duration
	receiverCount         int
	maxPlanDuration       time.Duration
}

type replicaCopy struct {
	partition      *Partition
	toID           uint64
	remainingBytes float64
}

// runRepair lets the planned copies take the time that the links need.
func (m *model) runRepair() (figures repairFigures) {
	const step = 100 * time.Millisecond
	sentBytes, receiverIDs, lostCount := make([]float64, len(m.Nodes)+1), map[uint64]bool{}, 0
	for _, partition := range m.Partitions {
		for _, id := range partition.Voters {
			if m.getNode(id).IsDead {
				sentBytes[partition.LeaderID] += float64(partition.RowBytes)
				lostCount++
			}
		}
	}
	figures.minDuration = time.Duration(slices.Max(sentBytes) / linkBytesPerSecond * float64(time.Second))
	roundDuration := time.Duration((1 + roundOverhead) * float64(max(m.settings.Interval, time.Duration(len(m.Nodes))*intervalPerNode)))
	var copies []*replicaCopy
	for roundTime := time.Duration(0); lostCount > 0; figures.duration += step {
		if figures.duration >= roundTime {
			startTime := time.Now()
			actions := Plan(m.State, m.settings)
			roundTime, figures.maxPlanDuration = roundTime+roundDuration, max(figures.maxPlanDuration, time.Since(startTime))
			for _, action := range actions {
				if action.Kind == ActionMoveReplica && m.getNode(action.FromID).IsDead {
					copies, receiverIDs[action.ToID] = append(copies, m.startCopy(action)), true
				}
			}
			if len(copies) == 0 {
				m.t.Fatalf("%d replicas are lost, and none is being copied", lostCount)
			}
		}
		lostCount -= len(copies)
		copies = advanceCopies(copies, len(m.Nodes), step)
		lostCount += len(copies)
	}
	figures.receiverCount = len(receiverIDs)
	return figures
}

func (m *model) startCopy(action Action) *replicaCopy {
	partition := m.getPartition(action.PartitionID)
	partition.Descriptor = proto.CloneOf(partition.Descriptor)
	partition.Voters = slices.DeleteFunc(partition.Voters, func(id uint64) bool { return id == action.FromID })
	partition.Learners = append(partition.Learners, action.ToID)
	return &replicaCopy{partition, action.ToID, float64(partition.RowBytes)}
}

// advanceCopies serves the oldest copies first, and returns the unfinished ones.
func advanceCopies(copies []*replicaCopy, nodeCount int, duration time.Duration) []*replicaCopy {
	sendableBytes := slices.Repeat([]float64{linkBytesPerSecond * duration.Seconds()}, nodeCount+1)
	receivableBytes := slices.Clone(sendableBytes)
	return slices.DeleteFunc(copies, func(c *replicaCopy) bool {
		byteCount := min(c.remainingBytes, sendableBytes[c.partition.LeaderID], receivableBytes[c.toID])
		sendableBytes[c.partition.LeaderID] -= byteCount
		receivableBytes[c.toID] -= byteCount
		if c.remainingBytes -= byteCount; c.remainingBytes > 0 {
			return false
		}
		c.partition.Learners = slices.DeleteFunc(c.partition.Learners, func(id uint64) bool { return id == c.toID })
		c.partition.Voters = slices.Sorted(slices.Values(append(c.partition.Voters, c.toID)))
		return true
	})
}

var repairCases = []struct {
	name   string
	change func(*model)
}{
	{"dead node", func(m *model) { m.killNode(7) }},
	{"dead node and its replacement", func(m *model) {
		m.killNode(7)
		m.addNode(m.getNode(7).Zone)
	}},
	{"lost zone", func(m *model) {
		for id := 1; id <= len(m.Nodes); id += 5 {
			m.killNode(uint64(id))
		}
	}},
}

// newRepairModel has five zones, and partitions of 125 to 500 MiB.
func newRepairModel(t testingT, nodeCount, partitionCount int, change func(*model)) *model {
	m := newModel(t, nodeCount, 5, partitionCount)
	for index := range partitionCount {
		m.Partitions[index].RowBytes = uint64(1+index*7919%997%4) * 125 << 20
	}
	change(m)
	return m
}

func TestRepairIsLimitedByLinks(t *testing.T) {
	const maxRatio = 1.5
	for _, testCase := range repairCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			m := newRepairModel(t, 30, 3000, testCase.change)
			figures := m.runRepair()
			_, _, peers := m.measureSpreads()
			t.Logf("%+v, peers %v", figures, peers)
			if figures.duration.Seconds() > maxRatio*figures.minDuration.Seconds() || peers.high > 20 {
				t.Errorf("the repair has %+v and up to %d peers, expected at most %g times the least duration and 20 peers", figures, peers.high, maxRatio)
			}
		})
	}
}

// BenchmarkRepair reports the modeled time to restore the redundancy of 1,000 nodes with 300,000 partitions.
func BenchmarkRepair(b *testing.B) {
	for _, testCase := range repairCases {
		b.Run(testCase.name, func(b *testing.B) {
			for b.Loop() {
				m := newRepairModel(b, 1000, 300_000, testCase.change)
				figures := m.runRepair()
				_, _, peers := m.measureSpreads()
				b.ReportMetric(figures.duration.Seconds(), "repair-s")
				b.ReportMetric(figures.minDuration.Seconds(), "link-limit-s")
				b.ReportMetric(figures.maxPlanDuration.Seconds(), "max-plan-s")
				b.ReportMetric(float64(figures.receiverCount), "receivers")
				b.ReportMetric(float64(peers.high), "max-peers")
			}
		})
	}
}

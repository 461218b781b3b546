package admission

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/diagnosis"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	diagnosisLimit = 10
	// maxDiagnosisDuration holds the wait for silent nodes, and the second survey.
	maxDiagnosisDuration = 4 * time.Second
)

// requireFindings runs a diagnosis, whose findings must have exactly the expected kinds.
func requireFindings(s *sim.Script, expected ...diagnosis.Kind) (report *diagnosis.Report) {
	s.RequireMaxDuration("the diagnosis", maxDiagnosisDuration, func() {
		var err error
		report, err = s.Admin.Diagnose(s.NewContext(), diagnosisLimit)
		s.RequireSuccess("diagnose", err)
	})
	var kinds []diagnosis.Kind
	var summaries []string
	for _, finding := range report.Findings {
		kinds, summaries = append(kinds, finding.Kind), append(summaries, finding.Summary)
	}
	s.Require(slices.Equal(kinds, expected), "findings are %v, expected %v:\n%s\n%v", kinds, expected, strings.Join(summaries, "\n"), report.Details.ContendedKeys)
	return report
}

func requireNodeFinding(s *sim.Script, kind diagnosis.Kind, nodeID uint64) diagnosis.Finding {
	finding := requireFindings(s, kind).Findings[0]
	s.Require(finding.NodeID == nodeID, "the finding %q names node %d, expected %d", finding.Summary, finding.NodeID, nodeID)
	return finding
}

func startPut(s *sim.Script, key []byte) *sim.Future {
	return s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), key, []byte("1")) })
}

func TestDiagnosisOfHealthyClusterHasNoFinding(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		requireFindings(s)
		idle := s.LockKeys([]byte("idle"))
		stream := newHotKeyStream(s, paymentTimeout, true)
		stream.selectKeys = func(index int) [][]byte {
			// A tenth of the payments go to one key, which is busy for about a fifth of the time.
			return [][]byte{fmt.Appendf(nil, "x%d", index), fmt.Appendf(nil, "a%d", index*min(index%10, 1))}
		}
		load := s.Control.StartTask(func() error {
			for range 2000 {
				stream.startPayment()
				if err := s.Control.Sleep(s.NewContext(), time.Duration(s.Random.ExpFloat64()*float64(4*time.Millisecond))); err != nil {
					return err
				}
			}
			return nil
		})
		for round := uint64(0); !load.IsDone; round++ {
			transfer := s.Control.StartTask(func() error {
				_, err := s.Admin.TransferLeader(s.NewContext(), 1, 1+round%3)
				return err
			})
			requireFindings(s)
			s.RequireSuccess("transfer a leader", s.WaitForTask("a transfer", transfer))
			s.SleepFor(500 * time.Millisecond)
		}
		stream.runBurst(0)
		s.SleepFor(time.Second)
		holders := requireFindings(s).Details.Holders
		s.Require(len(holders) == 1 && client.TransactionID(holders[0].Id) == idle.ID(), "lock holders are %v, expected only %s", holders, idle.ID())
		s.RequireSuccess("commit", idle.Commit(s.NewContext()))
	})
}

func TestDiagnosisNamesHotKeyUntilItsLoadEnds(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{150, 1000} {
		sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
			stream := newHotKeyStream(s, time.Second, true)
			for range int(2 * rate) {
				stream.startPayment()
				s.SleepFor(time.Duration(s.Random.ExpFloat64() / rate * float64(time.Second)))
			}
			report := requireFindings(s, diagnosis.HotKey)
			finding, top := report.Findings[0], report.Details.ContendedKeys[0]
			s.Require(string(finding.Key) == string(sim.FirstKey) && finding.PartitionIDs[0] == 1, "the finding is %q, expected key %q on partition 1", finding.Summary, sim.FirstKey)
			s.Require(string(top.Key) == string(sim.FirstKey) && top.WaitUs > 0 && (rate < 1000 || top.RefusalCount > 0), "the most contended key is %v, expected waits for %q", top, sim.FirstKey)
			stream.runBurst(0)
			s.SleepFor(11 * time.Second)
			keys := requireFindings(s).Details.ContendedKeys
			s.Require(len(keys) == 0, "contended keys are %v after the load, expected none", keys)
		})
	}
}

func TestDiagnosisNamesAbandonedHolderAtHeadOfChain(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		abandoned, intermediate := s.LockKeys(sim.FirstKey), s.LockKeys(sim.SecondKey)
		s.TransferLeader(1, 3)
		tasks := []*sim.Future{s.Control.StartTask(func() error {
			_, err := intermediate.GetManyForUpdate(s.NewContext(), sim.FirstKey)
			return errors.Join(err, intermediate.Commit(s.NewContext()))
		})}
		for range 30 {
			tasks = append(tasks, startPut(s, sim.FirstKey), startPut(s, sim.SecondKey))
			s.SleepFor(150 * time.Millisecond)
		}
		report := requireFindings(s, diagnosis.AbandonedLockHolder)
		finding, waiter, expectedClient := report.Findings[0], report.Details.Waiters[0], sim.FormatClientName(s.Control.ID)
		s.Require(client.TransactionID(finding.Holder.Id) == abandoned.ID() && string(finding.Key) == string(sim.FirstKey), "the finding is %q, expected %s and key %q", finding.Summary, abandoned.ID(), sim.FirstKey)
		// The new leader knows the client from its renewals, which are no activity.
		s.Require(finding.Holder.Client == expectedClient && finding.Holder.IdleUs > 4e6, "the holder is %v, expected client %q and 4 s of idle time", finding.Holder, expectedClient)
		s.Require(waiter.Client == expectedClient && len(waiter.AwaitedKey) == 1 && waiter.WaitUs > 4e6, "the first waiter is %v, expected its client, its key and a wait of 4 s", waiter)
		s.Require(len(report.Details.Waiters) == diagnosisLimit, "the report has %d waiters, expected %d", len(report.Details.Waiters), diagnosisLimit)
		s.RequireStatus(abandoned.ID(), client.StatusAborted)
		for _, task := range tasks {
			s.RequireSuccess("run a waiter", s.WaitForTask("a waiter", task))
		}
		requireFindings(s)
	})
}

func TestDiagnosisNamesAbandonedHolderWhoseWaitersHaveTimedOut(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		abandoned := s.LockKeys(sim.FirstKey)
		requireBusyKey(s, s.Store.Put(s.Control.NewTimeoutContext(200*time.Millisecond), sim.FirstKey, nil), sim.FirstKey)
		s.SleepFor(time.Minute)
		finding := requireFindings(s, diagnosis.AbandonedLockHolder).Findings[0]
		s.Require(string(finding.Key) == string(sim.FirstKey), "the finding is %q, expected key %q", finding.Summary, sim.FirstKey)
		s.RequireStatus(abandoned.ID(), client.StatusAborted)
	})
}

func TestDiagnosisNamesHolderThatKeepsRunning(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		holder := s.LockKeys(sim.FirstKey)
		waiter := startPut(s, sim.FirstKey)
		for index := range 20 {
			s.SleepFor(100 * time.Millisecond)
			s.RequireValue(holder, fmt.Appendf(nil, "b%d", index), "")
		}
		requireFindings(s, diagnosis.SlowLockHolder)
		s.RequireSuccess("commit", errors.Join(holder.Commit(s.NewContext()), s.WaitForTask("a waiter", waiter)))
	})
}

func TestSlowLogDividesTimeIntoPhases(t *testing.T) {
	t.Parallel()
	const lockWait, idleTime, syncLatency, tolerance = 300 * time.Millisecond, 200 * time.Millisecond, 120 * time.Millisecond, 40 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "fast")
		slow := requireFindings(s).Details.SlowTransactions
		s.Require(len(slow) == 0, "slow transactions are %v, expected none", slow)
		holder, txn := s.LockKeys(sim.FirstKey), s.Store.Begin()
		read := s.Control.StartTask(func() error {
			_, err := txn.GetManyForUpdate(s.NewContext(), []byte("b"), sim.FirstKey)
			return err
		})
		s.SleepFor(lockWait)
		s.RequireSuccess("read", errors.Join(holder.Commit(s.NewContext()), s.WaitForTask("a read", read)))
		s.SleepFor(idleTime)
		for _, m := range s.Machines {
			m.Disk.StallEnd = s.Now + syncLatency
		}
		s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Delete(sim.FirstKey)))
		latest := requireFindings(s).Details.SlowTransactions[0]
		isNear := func(microseconds int64, expected time.Duration) bool {
			return (time.Duration(microseconds)*time.Microsecond - expected).Abs() < tolerance
		}
		s.Require(client.TransactionID(latest.Id) == txn.ID() && latest.Outcome == "committed" && string(latest.LockKey) == string(sim.FirstKey) &&
			isNear(latest.LockWaitUs, lockWait) && isNear(latest.IdleUs, idleTime) && isNear(latest.ReplicationUs, syncLatency) && isNear(latest.TotalUs, lockWait+idleTime+syncLatency),
			"the latest slow transaction is %v, expected %v for key %q, %v idle and %v of replication", latest, lockWait, sim.FirstKey, idleTime, syncLatency)
	})
}

func TestDiagnosisNamesSlowDiskOrNetwork(t *testing.T) {
	t.Parallel()
	kinds := map[string]diagnosis.Kind{"disk": diagnosis.SlowDisk, "network": diagnosis.SlowNetwork}
	sim.RunSlowdownScripts(t, sim.NewScriptConfig(), func(s *sim.Script, fault sim.Slowdown) {
		fault.Apply(s, 1, 2)
		s.RunWrites(3 * time.Second)
		requireNodeFinding(s, kinds[fault.Name], 2)
		fault.Apply(s, 0, 2)
		s.RunWrites(7 * time.Second)
		requireFindings(s)
	})
}

func TestDiagnosisNamesStalledDiskAndDisksThatAreAllSlow(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.GetMachine(3).Disk.StallEnd = s.Now + 3*time.Second
		s.RunWrites(2 * time.Second)
		requireNodeFinding(s, diagnosis.SlowDisk, 3)
		s.RunWrites(8 * time.Second)
		for _, m := range s.Machines {
			m.Disk.Slowdown = 200 * time.Millisecond
		}
		s.RunWrites(2 * time.Second)
		requireFindings(s, diagnosis.SlowDisk, diagnosis.SlowDisk, diagnosis.SlowDisk)
	})
}

func TestDiagnosisNamesUnavailablePartitionsDespiteFrozenNodes(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		frozen := s.GetMachine(1).Process
		frozen.IsPaused = true
		requireNodeFinding(s, diagnosis.UnreachableNode, 1)
		// Node 3 still names node 2 as a leader when the diagnosis begins.
		second := s.GetMachine(2).Process
		second.IsPaused = true
		outage := requireFindings(s, diagnosis.UnavailablePartition, diagnosis.UnreachableNode, diagnosis.UnreachableNode).Findings[0]
		s.Require(slices.Equal(outage.PartitionIDs, []uint64{1, 2, api.MetadataPartitionID}) && strings.Contains(outage.Summary, "nodes [1 2]"),
			"the outage is %q, expected all partitions and nodes 1 and 2", outage.Summary)
		frozen.ResumeExecution()
		second.ResumeExecution()
	})
}

func TestDiagnosisNamesFullDisks(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, m := range s.Machines {
			m.Disk.IsFull, m.Disk.HasReserve = true, true
		}
		s.SleepFor(time.Second)
		requireFindings(s, diagnosis.UnwritablePartition, diagnosis.FullDisk, diagnosis.FullDisk, diagnosis.FullDisk)
		for _, m := range s.Machines {
			m.Disk.IsFull = false
		}
	})
}

func TestDiagnosisNamesReplicaThatReceivesNoEntries(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		loss := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return p.To == 3 && message.GetPartitionId() == 1
		})
		s.RunWrites(2 * time.Second)
		finding := requireNodeFinding(s, diagnosis.LaggingReplica, 3)
		s.Require(slices.Equal(finding.PartitionIDs, []uint64{1}) && strings.Contains(finding.Summary, "log entries"), "the finding is %q, expected the entries of partition 1", finding.Summary)
		s.Network.RemoveFilter(loss)
		s.RunWrites(2 * time.Second)
		requireFindings(s)
	})
}

func TestDiagnosisNamesOverloadedNodes(t *testing.T) {
	t.Parallel()
	for _, clientCount := range []int{1, 10} {
		t.Run(fmt.Sprintf("%d clients", clientCount), func(t *testing.T) {
			t.Parallel()
			runOverloadScript(t, paymentKinds[0], clientCount, func(s *overloadScript) {
				capacity := s.measureCapacity()
				s.SleepFor(5 * time.Second)
				s.offerLoad(capacity/2, 3*time.Second, paymentTimeout)
				requireFindings(s.Script)
				s.offerLoad(2*capacity, 3*time.Second, paymentTimeout)
				report := requireFindings(s.Script, diagnosis.OverloadedNode, diagnosis.OverloadedNode)
				for index, finding := range report.Findings {
					id := uint64(index + 1)
					s.Require(finding.NodeID == id && slices.Equal(finding.PartitionIDs, []uint64{id}), "the finding is %q, expected node and partition %d", finding.Summary, id)
				}
				s.Require(slices.ContainsFunc(report.Details.SlowTransactions, func(slow *api.SlowTransaction) bool { return slow.AdmissionUs > 0 }),
					"slow transactions are %v, expected a wait for admission", report.Details.SlowTransactions)
				s.waitForPayments()
				s.SleepFor(5 * time.Second)
				requireFindings(s.Script)
			})
		})
	}
}

func TestDiagnosisOfLargeClusterNamesItsSilentNodes(t *testing.T) {
	t.Parallel()
	outcome := sim.RunScenario(*sim.FirstSeed, nil, func(c *sim.Cluster) {
		c.MaxEventCount, c.Network.Latency = math.MaxUint64, 500*time.Microsecond
		r := &sim.ScaleRun{Cluster: c, T: t, PartitionCount: *sim.ScaleNodeCount * sim.PartitionsPerNode}
		r.StartFounders(*sim.ScaleNodeCount)
		r.WaitForLeaders()
		s := &sim.Script{Cluster: c, Admin: c.Control.ConnectAdmin()}
		s.SleepFor(time.Second)
		startTime := s.Now
		requireFindings(s)
		t.Logf("%d healthy nodes: %v", *sim.ScaleNodeCount, s.Now-startTime)
		// All replicas of one partition freeze, so only the directory knows of it.
		const partitionID = 7
		for _, nodeID := range s.LocatePartition(partitionID).Partition.Voters {
			s.GetMachine(nodeID).Process.IsPaused = true
		}
		s.SleepFor(time.Second)
		startTime = s.Now
		report, err := s.Admin.Diagnose(s.NewContext(), diagnosisLimit)
		s.RequireSuccess("diagnose", err)
		t.Logf("with 3 frozen nodes: %v", s.Now-startTime)
		s.Require(s.Now-startTime <= maxDiagnosisDuration, "the diagnosis took %v, expected at most %v", s.Now-startTime, maxDiagnosisDuration)
		isNamed, silentCount := false, 0
		for _, finding := range report.Findings {
			isNamed = isNamed || finding.Kind == diagnosis.UnavailablePartition && slices.Contains(finding.PartitionIDs, partitionID)
			if finding.Kind == diagnosis.UnreachableNode {
				silentCount++
			}
		}
		s.Require(isNamed && silentCount == 3, "findings are %v, expected partition %d and 3 nodes", report.Findings, partitionID)
	})
	if outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}

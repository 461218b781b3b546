package sim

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
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	diagnosisLimit = 10
	// maxDiagnosisDuration holds the wait for silent nodes, and the second survey.
	maxDiagnosisDuration = 4 * time.Second
)

// GetClientName implements env.NamedSender.
func (s *sender) GetClientName() string { return formatClientName(s.link.to) }

func formatClientName(hostID uint64) string { return "host " + formatAddress(hostID) }

// requireFindings runs a diagnosis, whose findings must have exactly the expected kinds.
func (s *script) requireFindings(expected ...diagnosis.Kind) (report *diagnosis.Report) {
	s.requireMaxDuration("the diagnosis", maxDiagnosisDuration, func() {
		var err error
		report, err = s.admin.Diagnose(s.newContext(), diagnosisLimit)
		s.requireSuccess("diagnose", err)
	})
	var kinds []diagnosis.Kind
	var summaries []string
	for _, finding := range report.Findings {
		kinds, summaries = append(kinds, finding.Kind), append(summaries, finding.Summary)
	}
	s.require(slices.Equal(kinds, expected), "findings are %v, expected %v:\n%s\n%v", kinds, expected, strings.Join(summaries, "\n"), report.Details.ContendedKeys)
	return report
}

func (s *script) requireNodeFinding(kind diagnosis.Kind, nodeID uint64) diagnosis.Finding {
	finding := s.requireFindings(kind).Findings[0]
	s.require(finding.NodeID == nodeID, "the finding %q names node %d, expected %d", finding.Summary, finding.NodeID, nodeID)
	return finding
}

func (s *script) lockKeys(keys ...[]byte) *client.Txn {
	txn := s.store.Begin()
	_, err := txn.GetManyForUpdate(s.newContext(), keys...)
	s.requireSuccess("lock keys", err)
	return txn
}

func (s *script) startPut(key []byte) *future {
	return s.control.startTask(func() error { return s.store.Put(s.newContext(), key, []byte("1")) })
}

func TestDiagnosisOfHealthyClusterHasNoFinding(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		s.requireFindings()
		idle := s.lockKeys([]byte("idle"))
		stream := s.newHotKeyStream(paymentTimeout, true)
		stream.selectKeys = func(index int) [][]byte {
			// A tenth of the payments go to one key, which is busy for about a fifth of the time.
			return [][]byte{fmt.Appendf(nil, "x%d", index), fmt.Appendf(nil, "a%d", index*min(index%10, 1))}
		}
		load := s.control.startTask(func() error {
			for range 2000 {
				stream.startPayment()
				if err := s.control.Sleep(s.newContext(), time.Duration(s.random.ExpFloat64()*float64(4*time.Millisecond))); err != nil {
					return err
				}
			}
			return nil
		})
		for round := uint64(0); !load.isDone; round++ {
			transfer := s.control.startTask(func() error {
				_, err := s.admin.TransferLeader(s.newContext(), 1, 1+round%3)
				return err
			})
			s.requireFindings()
			s.requireSuccess("transfer a leader", s.waitForTask("a transfer", transfer))
			s.sleepFor(500 * time.Millisecond)
		}
		stream.runBurst(0)
		s.sleepFor(time.Second)
		holders := s.requireFindings().Details.Holders
		s.require(len(holders) == 1 && client.TransactionID(holders[0].Id) == idle.ID(), "lock holders are %v, expected only %s", holders, idle.ID())
		s.requireSuccess("commit", idle.Commit(s.newContext()))
	})
}

func TestDiagnosisNamesHotKeyUntilItsLoadEnds(t *testing.T) {
	for _, rate := range []float64{150, 1000} {
		runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
			stream := s.newHotKeyStream(time.Second, true)
			for range int(2 * rate) {
				stream.startPayment()
				s.sleepFor(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)))
			}
			report := s.requireFindings(diagnosis.HotKey)
			finding, top := report.Findings[0], report.Details.ContendedKeys[0]
			s.require(string(finding.Key) == string(firstKey) && finding.PartitionIDs[0] == 1, "the finding is %q, expected key %q on partition 1", finding.Summary, firstKey)
			s.require(string(top.Key) == string(firstKey) && top.WaitUs > 0 && (rate < 1000 || top.RefusalCount > 0), "the most contended key is %v, expected waits for %q", top, firstKey)
			stream.runBurst(0)
			s.sleepFor(11 * time.Second)
			keys := s.requireFindings().Details.ContendedKeys
			s.require(len(keys) == 0, "contended keys are %v after the load, expected none", keys)
		})
	}
}

func TestDiagnosisNamesAbandonedHolderAtHeadOfChain(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		abandoned, intermediate := s.lockKeys(firstKey), s.lockKeys(secondKey)
		s.transferLeader(1, 3)
		tasks := []*future{s.control.startTask(func() error {
			_, err := intermediate.GetManyForUpdate(s.newContext(), firstKey)
			return errors.Join(err, intermediate.Commit(s.newContext()))
		})}
		for range 30 {
			tasks = append(tasks, s.startPut(firstKey), s.startPut(secondKey))
			s.sleepFor(150 * time.Millisecond)
		}
		report := s.requireFindings(diagnosis.AbandonedLockHolder)
		finding, waiter, expectedClient := report.Findings[0], report.Details.Waiters[0], formatClientName(s.control.id)
		s.require(client.TransactionID(finding.Holder.Id) == abandoned.ID() && string(finding.Key) == string(firstKey), "the finding is %q, expected %s and key %q", finding.Summary, abandoned.ID(), firstKey)
		// The new leader knows the client from its keep-alives, which are no activity.
		s.require(finding.Holder.Client == expectedClient && finding.Holder.IdleUs > 4e6, "the holder is %v, expected client %q and 4 s of idle time", finding.Holder, expectedClient)
		s.require(waiter.Client == expectedClient && len(waiter.AwaitedKey) == 1 && waiter.WaitUs > 4e6, "the first waiter is %v, expected its client, its key and a wait of 4 s", waiter)
		s.require(len(report.Details.Waiters) == diagnosisLimit, "the report has %d waiters, expected %d", len(report.Details.Waiters), diagnosisLimit)
		s.requireStatus(abandoned.ID(), client.StatusAborted)
		for _, task := range tasks {
			s.requireSuccess("run a waiter", s.waitForTask("a waiter", task))
		}
		s.requireFindings()
	})
}

func TestDiagnosisNamesAbandonedHolderWhoseWaitersHaveTimedOut(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		abandoned := s.lockKeys(firstKey)
		s.requireBusyKey(s.store.Put(s.control.newTimeoutContext(200*time.Millisecond), firstKey, nil), firstKey)
		s.sleepFor(time.Minute)
		finding := s.requireFindings(diagnosis.AbandonedLockHolder).Findings[0]
		s.require(string(finding.Key) == string(firstKey), "the finding is %q, expected key %q", finding.Summary, firstKey)
		s.requireStatus(abandoned.ID(), client.StatusAborted)
	})
}

func TestDiagnosisNamesHolderThatKeepsRunning(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		holder := s.lockKeys(firstKey)
		waiter := s.startPut(firstKey)
		for index := range 20 {
			s.sleepFor(100 * time.Millisecond)
			s.requireValue(holder, fmt.Appendf(nil, "b%d", index), "")
		}
		s.requireFindings(diagnosis.SlowLockHolder)
		s.requireSuccess("commit", errors.Join(holder.Commit(s.newContext()), s.waitForTask("a waiter", waiter)))
	})
}

func TestSlowLogDividesTimeIntoPhases(t *testing.T) {
	const lockWait, idleTime, syncLatency, tolerance = 300 * time.Millisecond, 200 * time.Millisecond, 120 * time.Millisecond, 40 * time.Millisecond
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "fast")
		slow := s.requireFindings().Details.SlowTransactions
		s.require(len(slow) == 0, "slow transactions are %v, expected none", slow)
		holder, txn := s.lockKeys(firstKey), s.store.Begin()
		read := s.control.startTask(func() error {
			_, err := txn.GetManyForUpdate(s.newContext(), []byte("b"), firstKey)
			return err
		})
		s.sleepFor(lockWait)
		s.requireSuccess("read", errors.Join(holder.Commit(s.newContext()), s.waitForTask("a read", read)))
		s.sleepFor(idleTime)
		for _, m := range s.machines {
			m.disk.stallEnd = s.now + syncLatency
		}
		s.requireSuccess("commit", txn.Commit(s.newContext(), client.Delete(firstKey)))
		latest := s.requireFindings().Details.SlowTransactions[0]
		isNear := func(microseconds int64, expected time.Duration) bool {
			return (time.Duration(microseconds)*time.Microsecond - expected).Abs() < tolerance
		}
		s.require(client.TransactionID(latest.Id) == txn.ID() && latest.Outcome == "committed" && string(latest.LockKey) == string(firstKey) &&
			isNear(latest.LockWaitUs, lockWait) && isNear(latest.IdleUs, idleTime) && isNear(latest.ReplicationUs, syncLatency) && isNear(latest.TotalUs, lockWait+idleTime+syncLatency),
			"the latest slow transaction is %v, expected %v for key %q, %v idle and %v of replication", latest, lockWait, firstKey, idleTime, syncLatency)
	})
}

func TestDiagnosisNamesSlowDiskOrNetwork(t *testing.T) {
	kinds := map[string]diagnosis.Kind{"disk": diagnosis.SlowDisk, "network": diagnosis.SlowNetwork}
	runSlowdownScripts(t, newScriptConfig(), func(s *script, fault slowdown) {
		fault.apply(s, 1, 2)
		s.runWrites(3 * time.Second)
		s.requireNodeFinding(kinds[fault.name], 2)
		fault.apply(s, 0, 2)
		s.runWrites(7 * time.Second)
		s.requireFindings()
	})
}

func TestDiagnosisNamesStalledDiskAndDisksThatAreAllSlow(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.getMachine(3).disk.stallEnd = s.now + 3*time.Second
		s.runWrites(2 * time.Second)
		s.requireNodeFinding(diagnosis.SlowDisk, 3)
		s.runWrites(8 * time.Second)
		for _, m := range s.machines {
			m.disk.slowdown = 200 * time.Millisecond
		}
		s.runWrites(2 * time.Second)
		s.requireFindings(diagnosis.SlowDisk, diagnosis.SlowDisk, diagnosis.SlowDisk)
	})
}

func TestDiagnosisNamesUnavailablePartitionsDespiteFrozenNodes(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		frozen := s.getMachine(1).process
		frozen.isPaused = true
		s.requireNodeFinding(diagnosis.UnreachableNode, 1)
		// Node 3 still names node 2 as a leader when the diagnosis begins.
		second := s.getMachine(2).process
		second.isPaused = true
		outage := s.requireFindings(diagnosis.UnavailablePartition, diagnosis.UnreachableNode, diagnosis.UnreachableNode).Findings[0]
		s.require(slices.Equal(outage.PartitionIDs, []uint64{1, 2, api.MetadataPartitionID}) && strings.Contains(outage.Summary, "nodes [1 2]"),
			"the outage is %q, expected all partitions and nodes 1 and 2", outage.Summary)
		frozen.resumeExecution()
		second.resumeExecution()
	})
}

func TestDiagnosisNamesFullDisks(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for _, m := range s.machines {
			m.disk.isFull, m.disk.hasReserve = true, true
		}
		s.sleepFor(time.Second)
		s.requireFindings(diagnosis.UnwritablePartition, diagnosis.FullDisk, diagnosis.FullDisk, diagnosis.FullDisk)
		for _, m := range s.machines {
			m.disk.isFull = false
		}
	})
}

func TestDiagnosisNamesReplicaThatReceivesNoEntries(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		loss := s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return p.to == 3 && message.GetPartitionId() == 1
		})
		s.runWrites(2 * time.Second)
		finding := s.requireNodeFinding(diagnosis.LaggingReplica, 3)
		s.require(slices.Equal(finding.PartitionIDs, []uint64{1}) && strings.Contains(finding.Summary, "log entries"), "the finding is %q, expected the entries of partition 1", finding.Summary)
		s.network.removeFilter(loss)
		s.runWrites(2 * time.Second)
		s.requireFindings()
	})
}

func TestDiagnosisNamesOverloadedNodes(t *testing.T) {
	for _, clientCount := range []int{1, 10} {
		t.Run(fmt.Sprintf("%d clients", clientCount), func(t *testing.T) {
			runOverloadScript(t, paymentKinds[0], clientCount, func(s *overloadScript) {
				capacity := s.measureCapacity()
				s.sleepFor(5 * time.Second)
				s.offerLoad(capacity/2, 3*time.Second, paymentTimeout)
				s.requireFindings()
				s.offerLoad(2*capacity, 3*time.Second, paymentTimeout)
				report := s.requireFindings(diagnosis.OverloadedNode, diagnosis.OverloadedNode)
				for index, finding := range report.Findings {
					id := uint64(index + 1)
					s.require(finding.NodeID == id && slices.Equal(finding.PartitionIDs, []uint64{id}), "the finding is %q, expected node and partition %d", finding.Summary, id)
				}
				s.require(slices.ContainsFunc(report.Details.SlowTransactions, func(slow *api.SlowTransaction) bool { return slow.AdmissionUs > 0 }),
					"slow transactions are %v, expected a wait for admission", report.Details.SlowTransactions)
				s.waitForPayments()
				s.sleepFor(5 * time.Second)
				s.requireFindings()
			})
		})
	}
}

func TestDiagnosisOfLargeClusterNamesItsSilentNodes(t *testing.T) {
	outcome := runScenario(*firstSeed, nil, func(c *cluster) {
		c.maxEventCount, c.network.latency = math.MaxUint64, 500*time.Microsecond
		r := &scaleRun{cluster: c, t: t, partitionCount: *scaleNodeCount * partitionsPerNode}
		r.startFounders(*scaleNodeCount)
		r.waitForLeaders()
		s := &script{cluster: c, admin: c.control.connectAdmin()}
		s.sleepFor(time.Second)
		startTime := s.now
		s.requireFindings()
		t.Logf("%d healthy nodes: %v", *scaleNodeCount, s.now-startTime)
		// All replicas of one partition freeze, so only the directory knows of it.
		const partitionID = 7
		for _, nodeID := range s.locatePartition(partitionID).Partition.Voters {
			s.getMachine(nodeID).process.isPaused = true
		}
		s.sleepFor(time.Second)
		startTime = s.now
		report, err := s.admin.Diagnose(s.newContext(), diagnosisLimit)
		s.requireSuccess("diagnose", err)
		t.Logf("with 3 frozen nodes: %v", s.now-startTime)
		s.require(s.now-startTime <= maxDiagnosisDuration, "the diagnosis took %v, expected at most %v", s.now-startTime, maxDiagnosisDuration)
		isNamed, silentCount := false, 0
		for _, finding := range report.Findings {
			isNamed = isNamed || finding.Kind == diagnosis.UnavailablePartition && slices.Contains(finding.PartitionIDs, partitionID)
			if finding.Kind == diagnosis.UnreachableNode {
				silentCount++
			}
		}
		s.require(isNamed && silentCount == 3, "findings are %v, expected partition %d and 3 nodes", report.Findings, partitionID)
	})
	if outcome.failure != nil {
		t.Fatal(outcome.failure)
	}
}

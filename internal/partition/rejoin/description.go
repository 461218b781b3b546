package rejoin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// DescribeRecovery tells the operator what the recovery waits for.
func (m *Machine) DescribeRecovery() string {
	if m.recovery.replies == nil {
		return "starting"
	}
	if _, unknownAddresses := m.listWitnesses(); len(unknownAddresses) > 0 {
		return fmt.Sprintf("waiting for nodes that advertise the --join addresses %v to confirm that the disk is current", unknownAddresses)
	}
	unanswered := m.listUnansweredVoters()
	if len(unanswered) == 0 {
		return "confirming that the disk is current"
	}
	return fmt.Sprintf("waiting for nodes %v to confirm that the disk is current%s", unanswered, m.DescribeRemedy(unanswered))
}

// DescribeRemedy names the command if one of nodeIDs is dead, or returns "". The command
// also requires the partition's other dead replicas.
func (m *Machine) DescribeRemedy(nodeIDs []uint64) string {
	listDead := func(ids []uint64) []uint64 {
		isAlive := func(id uint64) bool { return !m.service.GetView()[id].IsDead || m.service.GetView()[id].IsReachable }
		return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), isAlive)
	}
	awaitedIDs := listDead(nodeIDs)
	if len(awaitedIDs) == 0 {
		return ""
	}
	deadIDs := listDead(slices.Concat(nodeIDs, m.getNewestDescriptor().ListReplicas()))
	return api.FormatRecoveryRemedy(deadIDs, len(deadIDs) == len(awaitedIDs))
}

// DescribeCatchUp names the command if the floor may be on dead nodes only.
func (m *Machine) DescribeCatchUp(hasHealthyLeader bool) string {
	holderIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(m.recovery.replies)), func(id uint64) bool {
		return !m.log.GetLastPosition().IsOlderThan(m.recovery.replies[id].Last)
	})
	if remedy := m.DescribeRemedy(holderIDs); remedy != "" && !hasHealthyLeader {
		return fmt.Sprintf("catching up with the log of nodes %v%s", holderIDs, remedy)
	}
	return "catching up with the log"
}

// DescribeLoss returns why ListLostVoters keeps the partition from serving, or "".
func (m *Machine) DescribeLoss() string {
	voterIDs := m.ListLostVoters()
	if voterIDs == nil {
		return ""
	}
	if m.HasDiverged() {
		return fmt.Sprintf("some of nodes %v have lost their data and served from old disks, so the replicas hold different commits: run \"handoffdb partition recover\"", voterIDs)
	}
	if m.group.IsStarted() {
		// A build of format version 3 sends no description.
		return cmp.Or(m.loss.reportedDescription, describeLostVoters(voterIDs, nil))
	}
	return describeLostVoters(voterIDs, m.listKnownLogs())
}

// describeLostVoters names the cause that logs show for voterIDs, and the remedies.
func describeLostVoters(voterIDs []uint64, logs map[uint64]*api.RecoveryReply) string {
	const remedy = `put their disks back, or run "handoffdb partition recover"`
	var lostIDs, copiedIDs, truncatedIDs []uint64
	for _, id := range voterIDs {
		if logs[id].GetHasDroppedTail() && !logs[id].GetMarked() {
			truncatedIDs = append(truncatedIDs, id)
		} else if lostIDs = append(lostIDs, id); logs[id].GetIsUnconfirmedCopy() {
			copiedIDs = append(copiedIDs, id)
		}
	}
	consequence := "so acknowledged commits may be missing"
	if truncatedIDs != nil {
		consequence = fmt.Sprintf("and nodes %v the last write of their logs, %s", truncatedIDs, consequence)
	}
	if copiedIDs != nil {
		return fmt.Sprintf(`nodes %v may have lost their data, %s: nodes %v run on copied data directories. `+
			`If a node's copy was made after its last stop, run "handoffdb node confirm-copy" there and restart it. Otherwise %s`,
			lostIDs, consequence, copiedIDs, remedy)
	}
	return fmt.Sprintf("nodes %v have lost their data, %s: %s", lostIDs, consequence, remedy)
}

package diagnosis

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// slowLogLatency makes a disk slow even if its peers are no faster.
	slowLogLatency = 50 * time.Millisecond
	// overloadSaturation is the share of time without a free permit from which a node is overloaded.
	overloadSaturation = 0.25
	// maxNamedPartitionCount bounds the partitions in one summary.
	maxNamedPartitionCount = 8
)

func describePartitions(ids []uint64) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedPartitionCount)] {
		if id == api.MetadataPartitionID {
			names = append(names, "metadata")
		} else {
			names = append(names, strconv.FormatUint(id, 10))
		}
	}
	switch {
	case len(ids) == 1:
		return "partition " + names[0]
	case len(ids) > len(names):
		names = append(names, "...")
	}
	return fmt.Sprintf("%d partitions (%s)", len(ids), strings.Join(names, ", "))
}

func findOutages(cluster *Cluster) []Finding {
	return slices.Concat(
		groupByReason(cluster.Outages, UnavailablePartition, "No leader serves",
			`Start or reconnect the missing nodes. If their disks are lost, see "handoffdb partition recover --help".`),
		groupByReason(cluster.WriteRefusals, UnwritablePartition, "Writes are refused in", "Writes resume when that reason ends."))
}

// groupByReason returns one finding for each distinct value of reasons, which is indexed by partition ID.
func groupByReason(reasons map[uint64]string, kind Kind, summaryPrefix, remedy string) (findings []Finding) {
	idsByReason := map[string][]uint64{}
	for _, id := range slices.Sorted(maps.Keys(reasons)) {
		idsByReason[reasons[id]] = append(idsByReason[reasons[id]], id)
	}
	for _, reason := range slices.Sorted(maps.Keys(idsByReason)) {
		ids := idsByReason[reason]
		findings = append(findings, Finding{Kind: kind, PartitionIDs: ids, Summary: fmt.Sprintf("%s %s: %s.", summaryPrefix, describePartitions(ids), reason), Remedy: remedy})
	}
	return findings
}

// findNodeFaults returns at most one finding for each node, since its first fault explains the others.
func findNodeFaults(cluster *Cluster) (findings []Finding) {
	for _, nodeID := range slices.Sorted(maps.Keys(cluster.Failures)) {
		summary := fmt.Sprintf("Node %d is unreachable: %s.", nodeID, cluster.Failures[nodeID])
		remedy := "Check its process, its host and its network."
		if zone, isOutage := cluster.ZoneOutages[nodeID]; isOutage {
			remedy += fmt.Sprintf(` Most of zone %q or its region is down, so its replicas are rebuilt elsewhere only after "handoffdb node declare-lost".`, zone)
		}
		findings = append(findings, Finding{Kind: UnreachableNode, NodeID: nodeID, Summary: summary, Remedy: remedy})
	}
	lags := collectLags(cluster)
	for _, nodeID := range slices.Sorted(maps.Keys(cluster.Statuses)) {
		status, diagnostics := cluster.Statuses[nodeID], cluster.Diagnostics[nodeID]
		if finding := cmp.Or(checkHardware(status, diagnostics), checkLoad(status, diagnostics), lags[nodeID].newFinding(nodeID), checkMissingReplicas(status)); finding != nil {
			finding.NodeID = nodeID
			findings = append(findings, *finding)
		}
	}
	return findings
}

func findViolations(cluster *Cluster) (findings []Finding) {
	for _, violation := range cluster.Violations {
		findings = append(findings, Finding{
			Kind: PolicyViolation, Summary: fmt.Sprintf("The policy is violated by %s.", violation),
			Remedy: `The cluster repairs that once the nodes are available. Stop no zone until "handoffdb node wait --caught-up" returns.`,
		})
	}
	return findings
}

func checkHardware(status *api.NodeStatus, diagnostics *api.Diagnostics) *Finding {
	const diskRemedy = "Look for other programs that use its disk, or replace the disk."
	subject := fmt.Sprintf("Node %d", status.Node.GetId())
	switch logLatency := ConvertMicroseconds(diagnostics.GetLogLatencyUs()); {
	case status.DiskState != api.DiskState_DISK_STATE_NORMAL:
		return &Finding{Kind: FullDisk, Summary: subject + " has a full disk.", Remedy: "Delete rows or add space."}
	case strings.HasPrefix(status.Degradation, api.SlowDiskPrefix):
		return &Finding{Kind: SlowDisk, Summary: fmt.Sprintf("%s is degraded, because its %s.", subject, status.Degradation), Remedy: diskRemedy}
	case strings.HasPrefix(status.Degradation, api.StarvedPrefix):
		return &Finding{Kind: OverloadedNode, Summary: fmt.Sprintf("%s is degraded, because its %s.", subject, status.Degradation), Remedy: "Look for other programs that use its CPUs, or raise its CPU quota."}
	case status.Stalled:
		return &Finding{Kind: SlowDisk, Summary: fmt.Sprintf("%s is stalled: its %s.", subject, (&api.NodeStatus{Stalled: true}).DescribeFault()), Remedy: diskRemedy}
	case logLatency >= slowLogLatency:
		return &Finding{Kind: SlowDisk, Summary: fmt.Sprintf("%s has a slow disk: each log write takes %v or more.", subject, logLatency), Remedy: diskRemedy}
	case status.Degradation != "":
		return &Finding{Kind: SlowNetwork, Summary: fmt.Sprintf("%s is degraded, because its %s.", subject, status.Degradation), Remedy: "Check its network interface and its links."}
	}
	return nil
}

func checkLoad(status *api.NodeStatus, diagnostics *api.Diagnostics) *Finding {
	if diagnostics.GetMemoryFull() {
		return &Finding{
			Kind: OverloadedNode, Summary: fmt.Sprintf("Node %d refuses new transactions, because the open ones fill its memory limit.", status.Node.GetId()),
			Remedy: `"handoffdb txn list" shows them and their clients.`,
		}
	}
	if diagnostics.GetSaturation() < overloadSaturation {
		return nil
	}
	finding := &Finding{
		Kind: OverloadedNode, Remedy: "Reduce the load, split a busy partition, or add cores or nodes.",
		Summary: fmt.Sprintf("Node %d is overloaded: new transactions had to wait for admission during %.0f%% of the last seconds.", status.Node.GetId(), 100*diagnostics.Saturation),
	}
	var busiest *api.ReplicaStatus
	for _, replica := range status.Replicas {
		if replica.State == api.ReplicaState_REPLICA_STATE_LEADER && replica.GetCommitsPerSecond() > busiest.GetCommitsPerSecond() {
			busiest = replica
		}
	}
	if busiest != nil {
		finding.PartitionIDs = []uint64{busiest.Route.Partition.Id}
		finding.Summary += fmt.Sprintf(" The busiest that it leads is %s, with %.0f commits per second.", describePartitions(finding.PartitionIDs), busiest.GetCommitsPerSecond())
	}
	return finding
}

const catchUpRemedy = "It catches up by itself. Stop no other node until then."

func checkMissingReplicas(status *api.NodeStatus) *Finding {
	if !status.LacksReplicas {
		return nil
	}
	return &Finding{Kind: LaggingReplica, Summary: fmt.Sprintf("Node %d has started without data, and does not have all its replicas yet.", status.Node.GetId()), Remedy: catchUpRemedy}
}

// nodeLag sums the lagging replicas of one node.
type nodeLag struct {
	partitionIDs []uint64
	entryCount   uint64
	// cutLeaderID is a leader that cannot reach the node, or 0.
	cutLeaderID uint64
}

// collectLags combines the leaders' reports with the replicas' own. It ignores the new replica of
// a move, and the replicas of unavailable partitions.
func collectLags(cluster *Cluster) map[uint64]*nodeLag {
	lags := map[uint64]*nodeLag{}
	addReplica := func(nodeID uint64, partition *api.Descriptor) *nodeLag {
		if lags[nodeID] == nil {
			lags[nodeID] = &nodeLag{}
		}
		lags[nodeID].partitionIDs = append(lags[nodeID].partitionIDs, partition.Id)
		return lags[nodeID]
	}
	for _, nodeID := range slices.Sorted(maps.Keys(cluster.Statuses)) {
		for _, replica := range cluster.Statuses[nodeID].Replicas {
			partition := replica.Route.Partition
			isMoving := func(nodeID uint64) bool { return partition.Leaving != 0 && !partition.HasVoter(nodeID) }
			if _, isUnavailable := cluster.Outages[partition.Id]; isUnavailable {
				continue
			}
			if replica.IsCatchingUp(nodeID) {
				addReplica(nodeID, partition)
			}
			for _, follower := range replica.FollowerLags {
				if isMoving(follower.NodeId) {
					continue
				}
				lag := addReplica(follower.NodeId, partition)
				if lag.entryCount += follower.EntryCount; follower.Unreachable {
					lag.cutLeaderID = nodeID
				}
			}
		}
	}
	return lags
}

// newFinding returns nil for a nil l.
func (l *nodeLag) newFinding(nodeID uint64) *Finding {
	if l == nil {
		return nil
	}
	finding := &Finding{
		Kind: LaggingReplica, PartitionIDs: slices.Compact(slices.Sorted(slices.Values(l.partitionIDs))),
		Remedy: catchUpRemedy,
	}
	finding.Summary = fmt.Sprintf("Node %d is behind in %s", nodeID, describePartitions(finding.PartitionIDs))
	if l.entryCount > 0 {
		finding.Summary += fmt.Sprintf(", by up to %d log entries", l.entryCount)
	}
	if finding.Summary += "."; l.cutLeaderID != 0 {
		finding.Summary += fmt.Sprintf(" The leader on node %d cannot reach it.", l.cutLeaderID)
		finding.Remedy = "Check the network between these nodes."
	}
	return finding
}

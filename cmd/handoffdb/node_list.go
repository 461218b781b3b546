package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// maxParallelStatusRequests bounds the connections that "node list" opens at once.
	maxParallelStatusRequests = 128
	// nodeStatusTimeout is how long "node list" waits for a silent node.
	nodeStatusTimeout = 2 * time.Second
)

func newNodeListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the nodes with their state and load",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				nodes, err := cluster.ListNodes(ctx)
				if err != nil {
					return err
				}
				summaries := make([]nodeSummary, len(nodes))
				var group errgroup.Group
				group.SetLimit(maxParallelStatusRequests)
				for index, node := range nodes {
					group.Go(func() (err error) {
						summaries[index], err = fetchNodeSummary(ctx, cluster, node)
						return cmp.Or(err, ctx.Err())
					})
				}
				if err := group.Wait(); err != nil {
					return err
				}
				identity := cluster.GetClusterIdentity()
				return printResult(command, map[string]any{"nodes": summaries, "cluster_identity": identity}, func(output io.Writer) {
					if printNodeTable(output, summaries); identity != "" {
						fmt.Fprintf(output, "Cluster identity: %s\n", identity)
					}
				})
			})
		},
	}
}

type nodeSummary struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// State is up, draining, drained, waiting (for its cluster, without data) or unreachable.
	State            string `json:"state"`
	LeaderCount      uint32 `json:"leader_count"`
	ReplicaCount     int    `json:"replica_count"`
	RecoveringCount  int    `json:"recovering_count"`
	OpenTransactions uint64 `json:"open_transactions"`
	// MetadataState is that of the metadata partition's replica, which no count includes.
	MetadataState string `json:"metadata,omitempty"`
	// FormatVersion is the active version, and MaxFormatVersion the node's highest.
	FormatVersion    uint32 `json:"format_version"`
	MaxFormatVersion uint32 `json:"max_format_version"`
	IsDiskFull       bool   `json:"disk_full,omitempty"`
	IsDegraded       bool   `json:"degraded,omitempty"`
	// Detail says why the node is unreachable or degraded, or what its recovering replicas wait for.
	Detail string `json:"detail,omitempty"`
}

// fetchNodeSummary fails only if the node refuses the request.
func fetchNodeSummary(ctx context.Context, cluster *admin.Admin, node *api.NodeInfo) (nodeSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	summary := nodeSummary{ID: node.Id, Address: node.Address, Zone: node.Zone, State: "up"}
	status, err := cluster.GetNodeStatus(ctx, node.Id)
	switch {
	case router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_PERMISSION_DENIED:
		return summary, err
	case err != nil:
		summary.State, summary.Detail = "unreachable", err.Error()
		if transport.IsWaiting(err) {
			summary.State = "waiting"
		}
	case status.Draining && status.LeaderCount > 0:
		summary.State = "draining"
	case status.Draining:
		summary.State = "drained"
	}
	summary.FormatVersion, summary.MaxFormatVersion = status.GetFormatVersion(), status.GetFormats().GetMax()
	summary.addReplicas(status.GetReplicas())
	summary.IsDiskFull = status.GetDiskState() != api.DiskState_DISK_STATE_NORMAL
	if summary.IsDegraded = status.GetDegradation() != ""; summary.IsDegraded {
		summary.Detail = strings.TrimSuffix("degraded, receives no leaders: "+status.Degradation+"; "+summary.Detail, "; ")
	}
	if reason := status.DescribeFault(); reason != "" {
		summary.Detail = strings.TrimSuffix(reason+"; "+summary.Detail, "; ")
	}
	for _, reason := range status.GetPeerRefusals() {
		summary.Detail = strings.TrimPrefix(summary.Detail+"; refuses a peer: "+reason, "; ")
	}
	return summary, nil
}

func (s *nodeSummary) addReplicas(replicas []*api.ReplicaStatus) {
	// details holds each distinct reason once, with its first partition.
	var reasons, details []string
	for _, replica := range replicas {
		partitionID, isRecovering := replica.Route.GetPartition().GetId(), replica.State == api.ReplicaState_REPLICA_STATE_RECOVERING
		name := fmt.Sprintf("partition %d", partitionID)
		if partitionID == api.MetadataPartitionID {
			name, s.MetadataState = "metadata partition", replica.State.GetName()
		} else {
			s.ReplicaCount++
			s.OpenTransactions += replica.OpenTransactions
			if replica.Route.GetLeaderId() == s.ID {
				s.LeaderCount++
			}
			if isRecovering {
				s.RecoveringCount++
			}
		}
		if replica.Detail != "" && !slices.Contains(reasons, replica.Detail) {
			reasons, details = append(reasons, replica.Detail), append(details, name+": "+replica.Detail)
		}
	}
	s.Detail = cmp.Or(s.Detail, strings.Join(details, "; "))
}

func printNodeTable(output io.Writer, summaries []nodeSummary) {
	fmt.Fprintln(output, "ID\tADDRESS\tZONE\tSTATE\tLEADERS\tREPLICAS\tRECOVERING\tTRANSACTIONS\tMETADATA\tFORMAT\tDETAIL")
	for _, s := range summaries {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%d\t%s\t%d of %d\t%s\n",
			s.ID, s.Address, s.Zone, s.State, s.LeaderCount, s.ReplicaCount, s.RecoveringCount, s.OpenTransactions,
			s.MetadataState, s.FormatVersion, s.MaxFormatVersion, s.Detail)
	}
}

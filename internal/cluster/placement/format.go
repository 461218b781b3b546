package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// raiseFormat commits version. A cluster without an identity gets one in the same write,
// with the data directories that were observed as its participants.
func (c *controller) raiseFormat(ctx context.Context, version uint32, observed observation) error {
	var upgrade *api.ClusterUpgrade
	for _, member := range observed.membership.Members {
		if report := observed.reports[member.Id]; format.IsActive(format.ClusterIdentity, version) && !member.IsRemoved() && report.GetClusterIdentity() == "" {
			if upgrade == nil {
				upgrade = &api.ClusterUpgrade{Identity: api.NewRandomID(platform.FromContext(ctx).GetRandom)}
			}
			if !slices.Contains(upgrade.Lineages, report.GetLineage()) {
				upgrade.Lineages = append(upgrade.Lineages, report.GetLineage())
			}
		}
	}
	return c.cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
		if len(membership.Members) != len(observed.membership.Members) {
			return errors.New("a node has joined since the format versions were collected")
		}
		if !format.IsActive(format.ClusterIdentity, membership.FormatVersion) {
			membership.Upgrade = upgrade
		}
		membership.FormatVersion = max(membership.FormatVersion, version)
		return nil
	})
}

// announceFormat makes version active. Leaders may then replicate entries of that version
// to any node, so every member must first have locked out the builds that would misread
// them. Only a member's report in a later round proves that: an earlier build acknowledges
// an announcement that it does not know, and ignores it.
func (c *controller) announceFormat(ctx context.Context, nodeID uint64, version uint32, observed observation) error {
	var pendingIDs []uint64
	var prerequisites []*api.Announce
	isActive := false
	for _, member := range observed.membership.Members {
		report := observed.reports[member.Id]
		isActive = isActive || report.GetFormatVersion() >= version
		if prerequisite := findPrerequisite(version, observed.membership.Upgrade, report); prerequisite != nil && !member.IsRemoved() {
			pendingIDs, prerequisites = append(pendingIDs, member.Id), append(prerequisites, prerequisite)
		}
	}
	if isActive || len(pendingIDs) == 0 {
		return c.cluster.Announce(ctx, nodeID, &api.Announce{FormatVersion: version})
	}
	errs := platform.RunTasks(ctx, actionTimeout, pendingIDs, func(ctx context.Context, index int) error {
		return c.cluster.Announce(ctx, pendingIDs[index], prerequisites[index])
	})
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("format version %d waits until every member has stored it: %w", version, err)
	}
	return nil
}

// findPrerequisite returns what the node of report must store next before version is active, or nil.
func findPrerequisite(version uint32, upgrade *api.ClusterUpgrade, report *api.NodeStatus) *api.Announce {
	switch {
	case upgrade != nil && report.GetClusterIdentity() == "":
		return &api.Announce{Upgrade: upgrade}
	case version > report.GetRequiredFormatVersion():
		return &api.Announce{RequiredFormatVersion: version}
	}
	return nil
}

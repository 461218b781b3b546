package localcluster

import (
	"context"
	"errors"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// foundCluster initializes the nodes of a directory that was just created. Their name is
// random, so no existing cluster can dial them.
func (c *Cluster) foundCluster(ctx context.Context, policy *api.ClusterPolicy) error {
	_, err := bootstrap.Initialize(ctx, bootstrap.InitOptions{
		Endpoints: c.GetEndpoints()[:1], Call: bootstrap.NewCall(c.adminTLS, c.ID), ResponseTimeout: startTimeout, IgnoreExistingCluster: true, Policy: policy,
	})
	if err == nil {
		return nil
	}
	return errors.Join(context.Cause(ctx), err)
}

// requireData returns once a node serves, and fails if all wait with empty directories.
func (c *Cluster) requireData(ctx context.Context) error {
	var reason error
	for _, node := range c.ListMembers() {
		err := waitUntil(ctx, func(ctx context.Context) error {
			if _, reason = c.getStatus(ctx, &node); transport.IsWaiting(reason) {
				return nil
			}
			return reason
		})
		if err != nil || reason == nil {
			return err
		}
	}
	return errors.Join(errors.New("no node has data, and only a new cluster directory is founded automatically"), reason)
}

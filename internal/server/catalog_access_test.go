package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
)

// Its ID is that of the pin on which the creation relies, and any role may unpin an ID that it knows.
func TestOnlyAdministratorLearnsIDOfIncompleteSnapshot(t *testing.T) {
	const snapshotID = 17
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	callMetadata := func(role security.Role, request *api.Request) *api.NamedSnapshot {
		config := cluster.GetClientConfig()
		var err error
		config.TLS, err = security.LoadConfig(cluster.GetCertificateDirectory(role))
		require.NoError(t, err)
		caller, err := admin.Connect(t.Context(), config)
		require.NoError(t, err)
		defer caller.Close()
		request.PartitionId = api.MetadataPartitionID
		response, err := caller.GetRouter().Call(t.Context(), request, 0)
		require.NoError(t, err)
		require.Len(t, response.SnapshotCatalog.Snapshots, 1)
		return response.SnapshotCatalog.Snapshots[0]
	}
	getID := func(role security.Role, name string) uint64 {
		return callMetadata(role, &api.Request{Body: &api.Request_GetSnapshots{GetSnapshots: &api.GetSnapshots{Name: name}}}).Id
	}
	added := &api.NamedSnapshot{Id: snapshotID, Name: "day", Timestamp: time.Now().UnixNano(), HasCut: true}
	callMetadata(security.RoleAdmin, &api.Request{Body: &api.Request_UpdateSnapshot{UpdateSnapshot: &api.UpdateSnapshot{Step: &api.UpdateSnapshot_Add{Add: added}}}})
	require.Zero(t, getID(security.RoleApplication, "day"))
	require.Zero(t, getID(security.RoleReader, ""))
	require.EqualValues(t, snapshotID, getID(security.RoleAdmin, "day"))
}

func TestAuditLogHasNoCatalogForEachPartition(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	ctx, store := connectClient(t, cluster)
	_, err := store.CreateFeed(ctx, client.FeedConfig{Name: "all"})
	require.NoError(t, err)
	_, err = store.CreateNamedSnapshot(ctx, client.NamedSnapshotConfig{Name: "day"})
	require.NoError(t, err)
	operator, err := admin.Connect(ctx, cluster.GetClientConfig())
	require.NoError(t, err)
	defer operator.Close()
	require.Empty(t, replicacheck.Checker{Cluster: operator}.CheckPartition(ctx, 1).Problems)
	require.NoError(t, cluster.Stop())

	paths, err := filepath.Glob(filepath.Join(cluster.Directory, "*", "audit", "admin.log"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	log, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for request, expected := range map[string]int{"sync_feeds": 2, "sync_snapshots": 1, "log_check": 1, "get_digest": 0} {
		require.Equal(t, expected, strings.Count(string(log), `"request":"`+request+`"`), "records of %s", request)
	}
}

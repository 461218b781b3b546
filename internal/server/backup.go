package server

import (
	"context"
	"errors"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// prepareBackups precedes the first request. It deletes the temporary files of the previous process.
func (s *Server) prepareBackups() error {
	s.archiver.Clock = clampedPlatform{platform.FromContext(context.Background()), s}
	s.backupTasks.Execute, s.backupTasks.GetTime = s.executeBackupTask, s.archiver.Clock.GetWallTime
	s.archiver.NodeID, s.archiver.GetCluster, s.archiver.Logger = s.config.Node.Node.Id, s.consoleAdmin.get, s.logger
	s.archiver.IsActive = func() bool {
		return s.node.IsMetadataLeader() && s.isFeatureActive(format.ChangeFeeds)
	}
	return os.RemoveAll(s.directory.GetScratchPath())
}

func (s *Server) isFeatureActive(feature format.Feature) bool {
	return format.IsActive(feature, s.node.GetFormatVersion())
}

func (s *Server) countCommits() uint64 {
	counters := s.node.GetMetrics()
	return counters.Get(metrics.Commits) + counters.Get(metrics.Prepares)
}

func (s *Server) executeBackupTask(ctx context.Context, spec *api.BackupTaskSpec, report tasks.ReportFunc) (err error) {
	if name := spec.GetFindMarker(); name != "" {
		return objectstore.FindMarker(spec.Location.GetDestination(), name)
	}
	scratchPath := s.directory.GetScratchPath()
	if err := os.MkdirAll(scratchPath, 0o700); err != nil {
		return err
	}
	var connections backup.Connections
	if connections.Cluster, err = s.consoleAdmin.get(ctx); err != nil {
		return err
	}
	if connections.Database, err = s.gatewayClient.get(ctx); err != nil {
		return err
	}
	// The log must keep up in an overload too, and relies on the checks.
	if spec.GetLog() == nil && spec.GetCheckHistory() == 0 && spec.GetCheckObjects() == 0 {
		ctx = api.WithPriority(ctx, api.PriorityBatch)
	}
	if task := spec.GetRestore(); task != nil {
		ctx = objectstore.WithRetries(ctx, func(err error) {
			report(func(state *api.BackupTaskState) { state.Error = tasks.FormatError(err) })
		})
		source, err := archive.Open(ctx, spec.Location, scratchPath)
		if err != nil {
			return err
		}
		return backup.ExecuteRestoreTask(ctx, connections, source, scratchPath, task, func(totals *api.RestoreTotals) {
			report(func(state *api.BackupTaskState) {
				if !proto.Equal(state.Restore, totals) {
					state.Restore, state.Error = totals, ""
				}
			})
		})
	}
	identity := connections.Cluster.GetClusterIdentity()
	if generationID := spec.GetCheckObjects(); generationID != 0 {
		checker := archiver.ObjectChecker{Cluster: connections.Cluster, Logger: s.logger, IsActive: s.isFeatureActive, OpenDestination: func(ctx context.Context) (*archive.Archive, error) {
			return archive.OpenInUse(ctx, spec.Location, scratchPath, identity)
		}}
		return checker.ExecuteTask(ctx, generationID, report)
	}
	openDestination := archive.OpenForWriting
	if spec.GetCheckHistory() != 0 {
		openDestination = archive.OpenInUse
	}
	destination, err := openDestination(ctx, spec.Location, scratchPath, identity)
	if err != nil {
		return err
	}
	switch kind := spec.Kind.(type) {
	case *api.BackupTaskSpec_Probe:
		return destination.WriteProbe(ctx, s.config.Node.Node.Id)
	case *api.BackupTaskSpec_Generation:
		return destination.WriteGeneration(ctx, kind.Generation)
	case *api.BackupTaskSpec_Log:
		return archiver.ExecuteLogTask(ctx, connections.Cluster, destination, kind.Log, report)
	case *api.BackupTaskSpec_Base:
		copier := archiver.BaseCopier{Cluster: connections.Cluster, Database: connections.Database, Destination: destination, CountCommits: s.countCommits, IsActive: s.isFeatureActive}
		return copier.ExecuteTask(ctx, kind.Base, report)
	case *api.BackupTaskSpec_PruneBefore:
		return destination.DeleteGenerationsBefore(ctx, &api.CompleteBase{GenerationId: kind.PruneBefore})
	case *api.BackupTaskSpec_Prune:
		return destination.DeleteGenerationsBefore(ctx, kind.Prune)
	case *api.BackupTaskSpec_CheckHistory:
		checker := archiver.HistoryChecker{Cluster: connections.Cluster, Destination: destination, IsActive: s.isFeatureActive}
		return checker.ExecuteTask(ctx, kind.CheckHistory, spec.ChecksForks)
	}
	return errors.New("task has no known kind")
}

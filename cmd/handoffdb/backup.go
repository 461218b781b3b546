package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
)

type backupAction func(context.Context, backup.Options) (*backup.Manifest, error)

func init() {
	command := &cobra.Command{Use: "backup", Short: "Copy a running cluster to a directory, and restore it"}
	addClientFlags(command)
	command.AddCommand(
		newBackupCommand("create", "Created", createBackup, "Write a consistent copy of all rows to an empty directory",
			"It takes no locks, and includes every commit acknowledged before it began."),
		newRestoreCommand(), newRestoreStatusCommand(), newAbandonCommand(),
		newBackupCommand("verify", "Verified", backup.Verify, "Check that a backup is complete and undamaged", "It needs no cluster."),
	)
	rootCommand.AddCommand(command)
}

func newBackupCommand(name, pastTense string, action backupAction, summary, details string) *cobra.Command {
	options := backup.Options{Progress: &backup.Progress{}}
	command := &cobra.Command{
		Use:   name + " DIRECTORY",
		Short: summary,
		Long:  summary + ".\n" + details,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory = arguments[0]
			startTime, stopReports := time.Now(), startProgressReports(command, options.Progress)
			manifest, err := action(command.Context(), options)
			if stopReports(); err != nil {
				return err
			}
			rowCount, byteCount := manifest.GetTotals()
			seconds := time.Since(startTime).Seconds()
			result := map[string]any{
				"ok": true, "checksum": manifest.Checksum, "creation_time": manifest.CreationTime, "cluster_identity": manifest.ClusterIdentity,
				"file_count": len(manifest.Files), "row_count": rowCount, "bytes": byteCount, "seconds": seconds,
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "%s %s: %d rows as of %s, %.1f MB in %d files, in %.2f s.\n", pastTense, options.Directory,
					rowCount, manifest.CreationTime.Format(time.RFC3339), float64(byteCount)/1e6, len(manifest.Files), seconds)
			})
		},
	}
	addParallelismFlag(command, &options.Parallelism)
	return command
}

func createBackup(ctx context.Context, options backup.Options) (manifest *backup.Manifest, err error) {
	err = runBulkAction(ctx, func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
		manifest, err = backup.Create(ctx, database, cluster, options)
		return err
	})
	return manifest, err
}

func newRestoreCommand() *cobra.Command {
	var keepsPartitions bool
	restore := func(ctx context.Context, options backup.Options) (*backup.Manifest, error) {
		cluster, err := connectWithinTimeout(ctx, admin.Connect)
		if err != nil {
			return nil, err
		}
		defer cluster.Close()
		return backup.Restore(ctx, cluster, !keepsPartitions, options)
	}
	command := newBackupCommand("restore", "Restored", restore, "Verify a backup, and write it into an empty cluster",
		"The cluster refuses applications until the restore is complete.\nAfter an interruption, run it again.")
	command.Flags().BoolVar(&keepsPartitions, "no-split", false, "do not split the cluster at the backup's split keys")
	return command
}

package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
)

// restoreStatus is the output of "backup status" and "backup abandon".
type restoreStatus struct {
	OK bool `json:"ok"`
	// State is none, complete, abandoned, unknown, or the phase of an incomplete restore.
	State        string    `json:"state"`
	IsFenced     bool      `json:"fenced"`
	Checksum     string    `json:"checksum,omitempty"`
	CreationTime time.Time `json:"creation_time,omitzero"`

	hasLiftedUnknown bool
}

func newRestoreStatusCommand() *cobra.Command {
	return newRestoreRecordCommand("status", "Show the cluster's latest restore, and whether it is complete", backup.GetState)
}

func newAbandonCommand() *cobra.Command {
	return newRestoreRecordCommand("abandon", "End an incomplete restore, delete the rows that it wrote, and admit applications", backup.Abandon)
}

func newRestoreRecordCommand(name, summary string, action func(context.Context, *admin.Admin) (*backup.State, error)) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := connectWithinTimeout(command.Context(), admin.Connect)
			if err != nil {
				return err
			}
			defer cluster.Close()
			state, err := action(command.Context(), cluster)
			if err != nil {
				return err
			}
			status := newRestoreStatus(state)
			return printResult(command, status, status.writeText)
		},
	}
}

func newRestoreStatus(state *backup.State) restoreStatus {
	if state.IsUnknown {
		return restoreStatus{OK: true, State: "unknown", IsFenced: true}
	}
	record := state.Record
	if record.BackupChecksum == "" {
		return restoreStatus{OK: true, State: "none", hasLiftedUnknown: state.HasLiftedUnknown}
	}
	status := restoreStatus{
		OK: true, State: "abandoned", IsFenced: record.Phase != api.RestorePhase_RESTORE_PHASE_NONE,
		Checksum: record.BackupChecksum, CreationTime: time.Unix(0, record.BackupTime).UTC(),
	}
	if status.IsFenced {
		status.State = strings.ToLower(strings.TrimPrefix(record.Phase.String(), "RESTORE_PHASE_"))
	} else if record.IsComplete {
		status.State = "complete"
	}
	return status
}

func (s restoreStatus) writeText(output io.Writer) {
	if s.Checksum == "" && s.IsFenced {
		fmt.Fprintln(output, "A restore has fenced partitions of this cluster, but its state was lost in a recovery.\n"+
			`Run the restore again, or run "handoffdb backup abandon" to admit applications to the rows as they are.`)
		return
	}
	if s.hasLiftedUnknown {
		fmt.Fprintln(output, "Lifted the fences of a restore whose state was lost in a recovery. No row was deleted.")
		return
	}
	if s.Checksum == "" {
		fmt.Fprintln(output, "No restore has fenced this cluster.")
		return
	}
	fmt.Fprintf(output, "Restore of backup %s as of %s: %s.\n", s.Checksum, s.CreationTime.Format(time.RFC3339), s.State)
	if s.IsFenced {
		fmt.Fprintln(output, `Applications are refused. If no restore is running, run it again, or run "handoffdb backup abandon".`)
	}
}

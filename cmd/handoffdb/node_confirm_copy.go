package main

import (
	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/disk/datadir"
)

func newConfirmCopyCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "confirm-copy --data-dir DIRECTORY",
		Short: "Declare that a copied data directory has all writes of its node",
		Long: `Declare that a copied data directory has all writes of its node.

A copy may be outdated, so a partition does not serve if two of its voters start on copies.
Run this on the node's machine, and only if the node was stopped before the copy was made
and has not run on the original since. Confirming an outdated copy can lose acknowledged
commits silently. The confirmation takes effect at the node's next start.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodeID, err := datadir.ConfirmCopy(dataDirectory)
			if err != nil {
				return err
			}
			return printNodeChange(command, nodeID, "copy confirmed; start or restart the node")
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the copied `directory`")
	requireFlags(command, "data-dir")
	return command
}

package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newAddNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "add-node --dir DIRECTORY [-- SERVER_FLAGS]",
		Short:   "Join a new node to a running local cluster",
		Long:    "Start a node with the next ID and the cluster's server flags, and wait until it is a member.\nBalancing then gives it replicas and leaders.",
		Example: "  handoffdb cluster add-node --dir wallet -- --zone east",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkServerArguments(command, arguments); err != nil {
				return err
			}
			cluster, err := localcluster.Load(directory)
			if err != nil {
				return err
			}
			node, err := cluster.AddNode(command.Context(), arguments...)
			if err != nil {
				return err
			}
			return printResult(command, node, func(output io.Writer) { printLocalNodes(output, cluster, node) })
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` of the cluster")
	requireFlags(command, "dir")
	return command
}

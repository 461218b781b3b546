package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// stopPollInterval is how soon a foreground cluster notices "cluster stop".
const stopPollInterval = 200 * time.Millisecond

func init() {
	command := &cobra.Command{Use: "cluster", Short: "Found or configure a cluster, or start, extend and stop one on this machine"}
	addOutputFlag(command)
	command.AddCommand(newClusterInitCommand(), newClusterSetCommand(), newClusterStartCommand(), newClusterStopCommand(), newAddNodeCommand())
	rootCommand.AddCommand(command)
}

func newClusterStartCommand() *cobra.Command {
	var options localcluster.Options
	var splits splitKeyFlags
	command := &cobra.Command{
		Use:   "start --dir DIRECTORY [flags] [-- SERVER_FLAGS]",
		Short: "Create or reopen a local cluster",
		Long: `Start one server process per node on free loopback ports, and wait until every
partition has a leader. DIRECTORY receives the data, the logs and cluster.json,
whose argv restarts a node. An existing cluster is reopened as it was created.

Without --detach, the command stays in the foreground and the nodes end with it.`,
		Example: "  handoffdb cluster start --dir wallet --detach\n  handoffdb cluster start --dir small --nodes 1 -- --cache-size 32MiB",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if err := checkServerArguments(command, arguments); err != nil {
				return err
			}
			if options.NodeCount < 1 {
				return fmt.Errorf("--nodes is %d, expected at least 1", options.NodeCount)
			}
			if options.SplitKeys, err = splits.getKeys(); err != nil {
				return err
			}
			options.PartitionCount, options.ServerArguments = len(options.SplitKeys)+1, arguments
			return startCluster(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`directory` of the cluster")
	flags.IntVar(&options.NodeCount, "nodes", localcluster.DefaultNodeCount, "node count of a new cluster")
	flags.StringSliceVar(&options.Zones, "zones", nil, "comma-separated `zones`, as REGION/ZONE, assigned in turn to the nodes of a new cluster")
	flags.BoolVar(&options.TLS, "tls", false, "create certificates in DIRECTORY/certs and require mutual TLS")
	flags.BoolVar(&options.Detach, "detach", false, "return once the cluster is ready, and leave it running")
	options.Policy = addPolicyFlags(command)
	splits.register(command)
	requireFlags(command, "dir")
	return command
}

func checkServerArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
		return fmt.Errorf("unexpected argument %q: server flags follow \"--\"", arguments[0])
	}
	return nil
}

func printLocalNodes(output io.Writer, cluster *localcluster.Cluster, nodes ...localcluster.Node) {
	fmt.Fprintln(output, "NODE\tADDRESS\tCONSOLE (HTTP)\tGATEWAY\tPID\tLOG")
	for _, node := range nodes {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%d\t%s\n", node.ID, node.Address, node.HTTPAddress, node.GatewayAddress, node.PID, cluster.GetLogPath(node.ID))
	}
}

func startCluster(command *cobra.Command, options localcluster.Options) error {
	if _, err := localcluster.Load(options.Directory); err == nil && options.Directory != "" {
		command.PrintErrf("Reopening the cluster in %s with its existing nodes, partitions, policy and server flags.\n", options.Directory)
	}
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	err = printResult(command, cluster, func(output io.Writer) {
		printLocalNodes(output, cluster, cluster.ListMembers()...)
		fmt.Fprintf(output, "The cluster is ready. Pass --cluster %s to use it.\n", options.Directory)
	})
	if options.Detach {
		return err
	}
	if err == nil {
		err = waitForStop(command.Context(), cluster)
	}
	// Nodes may have been added meanwhile.
	current, loadErr := localcluster.Load(options.Directory)
	return errors.Join(err, loadErr, cmp.Or(current, cluster).Stop())
}

// waitForStop returns when ctx ends or no node is running.
func waitForStop(ctx context.Context, cluster *localcluster.Cluster) error {
	for isRunning := true; isRunning && wait.Sleep(ctx, stopPollInterval) == nil; {
		isRunning = false
		for _, node := range cluster.Nodes {
			pid, err := cluster.GetPID(node.ID)
			if err != nil {
				return err
			}
			isRunning = isRunning || pid != 0
		}
	}
	return nil
}

func newClusterStopCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "stop --dir DIRECTORY",
		Short: "Stop all nodes of a local cluster, and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := localcluster.Load(directory)
			if err != nil {
				return err
			}
			if err := cluster.Stop(); err != nil {
				return err
			}
			return printResult(command, map[string]bool{"ok": true}, func(output io.Writer) {
				fmt.Fprintf(output, "The cluster in %s is stopped.\n", directory)
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` of the cluster")
	requireFlags(command, "dir")
	return command
}

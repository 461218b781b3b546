package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
)

// defaultFounderTimeout allows for founders that were started just before the command.
const defaultFounderTimeout = 5 * time.Second

func newClusterInitCommand() *cobra.Command {
	var options bootstrap.InitOptions
	command := &cobra.Command{
		Use:   "init --endpoints ADDRESSES [flags]",
		Short: "Found a new cluster on running, empty nodes",
		Long: `Found a new cluster with a random identity. The endpoints are one or more of the
founders, whose --initial-nodes list the others. Every founder must be running,
reachable and empty. With TLS, the command needs the admin role.

Run it once, by hand. In a start script, it would found an empty cluster whenever
the founders start without their data volumes.

If the command is interrupted, run it again: it either founds the cluster or
reports that it is already initialized.`,
		Example: "  handoffdb cluster init --endpoints db1:7400,db2:7400,db3:7400 --certs-dir admin-certs",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := getClientConfig()
			if err != nil {
				return err
			}
			if config.ClusterIdentity != "" {
				return errors.New("--cluster-identity does not apply: a new cluster gets a random identity")
			}
			if options.ResponseTimeout <= 0 {
				return fmt.Errorf("--timeout is %v, expected more than 0", options.ResponseTimeout)
			}
			options.Endpoints, options.Call = config.Endpoints, bootstrap.NewCall(config.TLS, "")
			founding, err := bootstrap.Initialize(command.Context(), options)
			if err != nil {
				return err
			}
			result := map[string]any{
				"ok": true, "cluster_id": founding.Name, "cluster_identity": founding.Record.Identity,
				"format_version": founding.Record.FoundingFormatVersion, "founder_count": len(founding.Founders),
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "Founded cluster %q on %d nodes, with %v.\n", founding.Name, len(founding.Founders), founding.Record.GetAffiliation())
			})
		},
	}
	addClientFlags(command)
	options.Policy = addPolicyFlags(command)
	flags := command.Flags()
	flags.DurationVar(&options.ResponseTimeout, "timeout", defaultFounderTimeout, "how long to wait for a founder that does not answer")
	flags.BoolVar(&options.IgnoreExistingCluster, "ignore-existing-cluster", false, "go on although a member of an existing cluster with the same name dials a founder")
	return command
}

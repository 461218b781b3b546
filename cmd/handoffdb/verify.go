package main

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/verify"
)

func init() {
	var options verify.Options
	command := &cobra.Command{
		Use:   "verify",
		Short: "Run random transactions under faults, and check the recorded history",
		Long: `Run random transactions under faults, and check the recorded history for strict
serializability, atomicity, exactly-once effects and agreement of status answers.

Without --cluster or --endpoints, verify starts a temporary cluster, and switches
leaders, drains, kills and pauses nodes, cuts links, wipes and rolls back disks,
splits partitions, moves replicas and loses responses. A third of the workers then
use the nodes' gRPC gateways. It also makes an operator's mistakes, requires a reason
for each, and undoes it: unmounted disks, foreign nodes, missing flags and clones.

On a running cluster it only switches leaders. Inject other faults from outside,
and repair them before --duration ends. It writes only keys of its own, and deletes
them after a successful run.

It prints one JSON object. After a failure, "directory" holds the history and logs.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runVerify(command, options) },
	}
	addClientFlags(command)
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", time.Minute, "how long to inject faults")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the faults and the transactions")
	flags.IntVar(&options.WorkerCount, "workers", 12, "`count` of concurrent transactions")
	flags.BoolVar(&options.ShouldKeep, "keep", false, "keep the history and logs even after a successful run")
	flags.BoolVar(&options.HasFeed, "feed", false, "also rebuild all rows in memory from a feed, and compare them with the store")
	flags.StringSliceVar(&options.FaultNames, "faults", nil, "comma-separated `names` of the faults to schedule (default: "+strings.Join(verify.ListFaultNames(), ", ")+")")
	flags.StringArrayVar(&options.ServerArguments, "server-arg", nil, "further `argument` for the nodes of the temporary cluster; repeatable")
	rootCommand.AddCommand(command)
}

func runVerify(command *cobra.Command, options verify.Options) error {
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if hasClusterFlags() {
		if len(options.ServerArguments) > 0 || len(options.FaultNames) > 0 {
			return errors.New("--server-arg and --faults apply only to the temporary cluster")
		}
		config, err := getClientConfig()
		if err != nil {
			return err
		}
		options.Cluster = &config
	}
	result, err := verify.Run(command.Context(), options)
	if err != nil {
		return err
	}
	if err := printJSON(command, result); err != nil || result.Verified {
		return err
	}
	return fmt.Errorf("verification failed; see %s", result.Directory)
}

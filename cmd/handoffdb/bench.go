package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/splitkeys"
)

// zeroAllowedFlags are the numeric benchmark flags that need not be positive.
var zeroAllowedFlags = []string{
	"old-ledger-rows", "rate", "switch-interval", "cross-partition", "series-interval", "shard-index",
	"no-backoff-fraction", "commit-spread", "cleanup-duration", "server-cores", "round-trip",
	"load-fraction", "absence", "rounds", "fault-duration", "control-duration", "settle-duration",
	"burst", "flood-concurrency", "idle-time", "statement-interval", "drain-interval", "client-in-flight",
}

// temporaryClusterFlags have no effect on a running cluster.
var temporaryClusterFlags = []string{"cache-dir", "nodes", "partitions", "round-trip", "server-arg", "server-cores", "tls", "wipe"}

func init() {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster and verify the resulting data",
		Long: "Each benchmark prints one JSON object, and fails if the data is wrong. Without --cluster or\n" +
			"--endpoints it runs on a temporary cluster. docs/benchmarks.md defines the figures.",
	}
	command.AddCommand(newBenchPaymentsCommand(), newBenchStormCommand(), newBenchLargeTxnCommand(), newBenchDoubleSwitchCommand(),
		newBenchFailoverCommand(), newBenchRollingUpgradeCommand(), newBenchHotAccountCommand(), newBenchHotKeyCommand(), newBenchOverloadCommand(), newBenchBatchCommand(),
		newBenchLedgerCommand(), newBenchHotRangeCommand(), newBenchRegionsCommand(), newBenchFeedCommand(), newBenchMergeCommand(), newBenchSplitKeysCommand())
	rootCommand.AddCommand(command)
}

// benchmark is a subcommand of bench.
type benchmark struct {
	*cobra.Command
	options bench.Options
	// serverCoreCount is 0 for no limit.
	serverCoreCount int
	// cachedAccountCount is nil without --cache-dir among the flags.
	cachedAccountCount *int
	// prepareOptions, if not nil, checks the flags before a cluster is started.
	prepareOptions func() error
}

// newBenchmark returns a command that passes options, once its flags have been
// parsed, to run.
func newBenchmark[Options any, Report bench.Report](name, description string, partitionCount int, options *Options,
	run func(context.Context, *bench.Harness, Options) (Report, error),
) *benchmark {
	b := &benchmark{Command: &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}}
	b.RunE = func(command *cobra.Command, _ []string) error {
		if err := b.completeOptions(); err != nil {
			return err
		}
		return runOnHarness(command.Context(), b.options, func(harness *bench.Harness) error {
			report, err := run(command.Context(), harness, *options)
			if err != nil {
				return err
			}
			summary := report.GetSummary()
			summary.Benchmark, summary.Settings = name, collectSettings(command.Flags())
			return errors.Join(printJSON(command, report), getVerificationError(summary))
		})
	}
	addClientFlags(b.Command)
	flags, temporary := b.Flags(), &b.options.Temporary
	flags.IntVar(&temporary.NodeCount, "nodes", localcluster.DefaultNodeCount, "node count of the temporary cluster")
	flags.IntVar(&temporary.PartitionCount, "partitions", partitionCount, "partition count of the temporary cluster")
	flags.StringArrayVar(&temporary.ServerArguments, "server-arg", nil, "`argument` for the temporary nodes, such as --server-arg=--no-handoff; repeatable")
	flags.IntVar(&b.serverCoreCount, "server-cores", 0, "GOMAXPROCS of each temporary node; 0 sets no limit")
	flags.DurationVar(&b.options.RoundTrip, "round-trip", 0, "delay of every client and peer link of the temporary cluster, both directions together")
	flags.BoolVar(&temporary.TLS, "tls", false, "use mutual TLS in the temporary cluster")
	flags.IntVar(&b.options.ClientCount, "clients", 1, "clients that share the payments, each with its own connections and route cache")
	flags.IntVar(&b.options.ClientInFlightLimit, "client-in-flight", 0,
		fmt.Sprintf("payments in flight above which a client refuses arrivals; 0 divides %d among the clients", workload.DefaultInFlightCount))
	return b
}

func (b *benchmark) addAccountFlag(accountCount *int) {
	// 40 million accounts on 600 machines are 200,000 on three.
	b.Flags().IntVar(accountCount, "accounts", 200_000, "account count")
}

// addCacheFlag suits a benchmark whose first accounts are those of --accounts, on all partitions.
func (b *benchmark) addCacheFlag(accountCount *int) {
	b.cachedAccountCount = accountCount
	b.Flags().StringVar(&b.options.Cache.Directory, "cache-dir", "", "`directory` that keeps the loaded cluster, from a copy of which later runs start")
}

func (b *benchmark) addBackgroundFlags(options *bench.BackgroundOptions) {
	b.addLoadFlags(options, "background-rate")
}

func (b *benchmark) addLoadFlags(options *bench.BackgroundOptions, rateFlag string) {
	b.addAccountFlag(&options.AccountCount)
	flags := b.Flags()
	// The production load is 250 payments per second on each of three machines.
	flags.Float64Var(&options.BackgroundRate, rateFlag, 750, "background payments per second")
	b.addLoadFractionFlags(&options.LoadFraction, &options.CapacityDuration, rateFlag)
	flags.Float64Var(&options.HotPayeeRate, "hot-payee-rate", workload.StandardHotPayeeRate, "background payments per second above which a payee is credited with Add")
}

func (b *benchmark) addLoadFractionFlags(loadFraction *float64, capacityDuration *time.Duration, rateFlag string) {
	b.Flags().Float64Var(loadFraction, "load-fraction", 0, "payments as a `fraction` of the measured capacity, in place of --"+rateFlag)
	b.Flags().DurationVar(capacityDuration, "capacity-duration", 20*time.Second, "how long the capacity is measured")
	b.MarkFlagsMutuallyExclusive(rateFlag, "load-fraction")
}

func (b *benchmark) addPhaseFlags(options *bench.PhaseOptions, defaults bench.PhaseOptions) {
	b.Flags().DurationVar(&options.ControlDuration, "control-duration", defaults.ControlDuration, "length of the phase without faults to which the others are compared")
	b.Flags().DurationVar(&options.SettleDuration, "settle-duration", defaults.SettleDuration, "how long payments are observed at the end of each round")
}

func (b *benchmark) completeOptions() (err error) {
	b.Flags().VisitAll(func(flag *pflag.Flag) { err = errors.Join(err, checkBenchmarkFlag(flag)) })
	if err == nil && b.prepareOptions != nil {
		err = b.prepareOptions()
	}
	if err != nil {
		return err
	}
	b.options.Progress = b.ErrOrStderr()
	if b.cachedAccountCount != nil {
		b.options.Cache.AccountCount = *b.cachedAccountCount
	}
	if !hasClusterFlags() {
		if b.serverCoreCount == 0 {
			return nil
		}
		// The nodes inherit the variable. This process read it at its start.
		return os.Setenv("GOMAXPROCS", strconv.Itoa(b.serverCoreCount))
	}
	if b.options.Client, err = getClientConfig(); err == nil && clusterDirectory != "" {
		b.options.Processes, err = localcluster.Load(clusterDirectory)
	}
	return err
}

func checkBenchmarkFlag(flag *pflag.Flag) error {
	if flag.Changed && hasClusterFlags() && slices.Contains(temporaryClusterFlags, flag.Name) {
		return fmt.Errorf("--%s applies only to a temporary cluster, not with --cluster or --endpoints", flag.Name)
	}
	var number float64
	// The flag package has parsed these values already.
	switch flag.Value.Type() {
	case "int", "float64":
		number, _ = strconv.ParseFloat(flag.Value.String(), 64)
	case "duration":
		duration, _ := time.ParseDuration(flag.Value.String())
		number = duration.Seconds()
	default:
		return nil
	}
	if math.IsNaN(number) || math.IsInf(number, 0) || number < 0 {
		return fmt.Errorf("--%s is %s, expected a finite value that is not negative", flag.Name, flag.Value)
	}
	if number == 0 && !slices.Contains(zeroAllowedFlags, flag.Name) {
		return fmt.Errorf("--%s is 0, expected a positive value", flag.Name)
	}
	return nil
}

// collectSettings returns the values of the flags that apply to the run.
func collectSettings(flags *pflag.FlagSet) map[string]any {
	settings := map[string]any{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "help" || flag.Name == "output" || (hasClusterFlags() && slices.Contains(temporaryClusterFlags, flag.Name)) {
			return
		}
		name := strings.ReplaceAll(flag.Name, "-", "_")
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			settings[name] = append([]string{}, list.GetSlice()...)
		} else if slices.Contains([]string{"int", "float64", "bool"}, flag.Value.Type()) {
			settings[name] = json.RawMessage(flag.Value.String())
		} else {
			settings[name] = flag.Value.String()
		}
	})
	return settings
}

// runOnHarness calls run with an open harness, and always closes it.
func runOnHarness(ctx context.Context, options bench.Options, run func(*bench.Harness) error) (err error) {
	// The driver's live heap is small, so the collector would take a sixth of its CPU time.
	const ballastBytes = 256 << 20
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	harness, err := bench.Open(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, harness.Close()) }()
	if err = run(harness); err != nil && ctx.Err() == nil {
		harness.PrintNodeLogs()
	}
	return err
}

func getVerificationError(summary *bench.Summary) error {
	if summary.VerificationError != "" {
		return fmt.Errorf("verification failed: %s", summary.VerificationError)
	}
	return nil
}

func newBenchSplitKeysCommand() *cobra.Command {
	var partitionCount int
	command := &cobra.Command{
		Use:   "split-keys",
		Short: "Print the split keys of a benchmark cluster, for --split-keys-file",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			keys, err := splitkeys.Generate(partitionCount)
			for _, key := range keys {
				fmt.Fprintln(command.OutOrStdout(), key)
			}
			return err
		},
	}
	command.Flags().IntVar(&partitionCount, "partitions", localcluster.DefaultPartitionCount, "partition count")
	return command
}

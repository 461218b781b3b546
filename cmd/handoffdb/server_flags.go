package main

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	formats "github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/server"
)

// maxLoopCount rejects a mistyped --loops.
const maxLoopCount = 256

var clusterIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// serverFlags are the flags of the server command.
type serverFlags struct {
	config           server.Config
	nodeID           uint64
	advertiseAddress string
	zone             string
	initialNodes     []string
	initialNodesPath string
	splitSize        string
	peerAddresses    []string
	cacheSize        string
	splits           splitKeyFlags
	logLevel         slog.Level
}

func (f *serverFlags) register(command *cobra.Command) {
	flags, config := command.Flags(), &f.config
	flags.SortFlags = false
	flags.StringVar(&config.ClusterID, "cluster-id", "", "`name` of the cluster; nodes of other clusters are refused")
	flags.Uint64Var(&f.nodeID, "node-id", 0, "`ID` of this node, at least 1 and unique in the cluster")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` of the log and the rows")
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7400", "`address` for clients and peers")
	flags.StringVar(&f.advertiseAddress, "advertise", "", "`address` at which others reach this node (default: its entry in --initial-nodes, or --listen)")
	flags.StringVar(&f.zone, "zone", "", "failure domain of this node, as REGION/ZONE or ZONE (default: its entry in --initial-nodes)")
	flags.StringSliceVar(&f.initialNodes, "initial-nodes", nil, "founding nodes, as comma-separated `ID=HOST:PORT[@ZONE]` (default: only this node)")
	flags.StringVar(&f.initialNodesPath, "initial-nodes-file", "", "`file` with one entry of --initial-nodes per line")
	flags.StringSliceVar(&config.Node.JoinAddresses, "join", nil, "comma-separated `addresses` of nodes of a running cluster, which this node joins if it has no data, and consults if it is a sole founder")
	f.splits.register(command)
	flags.StringVar(&config.HTTPAddress, "http-address", "", "`address` of the console, metrics and health checks (default: none)")
	flags.StringVar(&config.GatewayAddress, "gateway-address", "", "`address` of the gRPC gateway (default: none)")
	flags.StringVar(&config.CertificateDirectory, "certs-dir", "", "`directory` created by \"cert node\"; requires mutual TLS on all ports")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow addresses other than loopback without TLS")
	flags.StringVar(&f.cacheSize, "cache-size", fmt.Sprintf("%dMiB", engine.GetDefaultCacheBytes()>>20), "`size` up to which the caches and write buffers grow, in MiB or GiB; by default a quarter of the memory")
	flags.IntVar(&config.Node.LoopCount, "loops", server.GetDefaultLoopCount(), "`count` of event loops for partitions")

	settings := &config.Node.Settings
	*settings = partition.DefaultSettings()
	flags.DurationVar(&settings.DrainWindow, "drain-window", settings.DrainWindow, fmt.Sprintf("how long a planned switch lets short transactions finish while new ones wait, at most %v", handoff.MaxDrainWindow))
	flags.DurationVar(&settings.Retention, "retention", settings.Retention, "how long the outcome of a transaction can be queried")
	flags.BoolVar(&settings.DisableHandoff, "no-handoff", false, "drop open transactions in a planned switch, as a baseline for measurements")
	f.registerPlacement(command)
	flags.StringArrayVar(&f.peerAddresses, "peer-address", nil, "reach a peer at another address, such as a proxy, as `ID=HOST:PORT`; repeatable")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	requireFlags(command, "cluster-id", "node-id", "data-dir")
	command.MarkFlagsMutuallyExclusive("certs-dir", "insecure")
	command.MarkFlagsMutuallyExclusive("initial-nodes", "initial-nodes-file", "join")
}

func (f *serverFlags) registerPlacement(command *cobra.Command) {
	flags, settings := command.Flags(), &f.config.Placement
	*settings = placement.DefaultSettings()
	flags.DurationVar(&settings.ReplaceAfter, "replace-after", settings.ReplaceAfter, "how long a node is unreachable before its replicas are rebuilt elsewhere")
	flags.DurationVar(&settings.BalanceAfter, "balance-after", settings.BalanceAfter, "how long an imbalance of leaders or replicas persists before it is corrected")
	flags.DurationVar(&settings.TransferCooldown, "transfer-cooldown", settings.TransferCooldown, "how long balancing leaves a leader in place after a transfer")
	flags.StringVar(&f.splitSize, "split-size", fmt.Sprintf("%dMiB", settings.SplitBytes>>20), "`size` of rows above which a partition splits, in MiB or GiB")
	flags.IntVar(&settings.MaxMovesPerNode, "max-moves", settings.MaxMovesPerNode, "`count` of automatic replica moves that a node sends or receives at once")
	flags.DurationVar(&settings.Interval, "placement-interval", settings.Interval, "least time between two rounds of the placement controller")
	flags.DurationVar(&f.config.CheckInterval, "check-interval", replicacheck.DefaultInterval, "time between two background checks of a partition's replicas; 0 turns them off")
	flags.Uint32Var(&f.config.Node.MaxFormatVersion, "max-format-version", formats.LatestVersion, "highest format `version` to activate; hold it back to allow a downgrade")
}

func (f *serverFlags) buildConfig() (config server.Config, err error) {
	config = f.config
	config.Node.Settings.DisableRelief = !config.Placement.RespondsToLoad()
	if err := f.checkValues(); err != nil {
		return config, err
	}
	if config.CacheBytes, err = parseSize(f.cacheSize); err != nil {
		return config, fmt.Errorf("--cache-size: %w", err)
	}
	splitBytes, err := parseSize(f.splitSize)
	if err != nil {
		return config, fmt.Errorf("--split-size: %w", err)
	}
	config.Placement.SplitBytes = uint64(splitBytes)
	if config.Node.Node, config.Node.InitialNodes, err = f.describeNodes(); err != nil {
		return config, err
	}
	overrides, err := parseNodes(f.peerAddresses)
	if err != nil {
		return config, fmt.Errorf("--peer-address: %w", err)
	}
	config.PeerAddresses = map[uint64]string{}
	for _, override := range overrides {
		config.PeerAddresses[override.Id] = override.Address
	}
	keys, err := f.splits.getKeys()
	for _, key := range keys {
		config.Node.SplitKeys = append(config.Node.SplitKeys, []byte(key))
	}
	return config, err
}

func (f *serverFlags) checkValues() error {
	switch config := &f.config; {
	case !clusterIDPattern.MatchString(config.ClusterID):
		return fmt.Errorf("--cluster-id is %q, expected 1 to 64 letters, digits, dots, hyphens or underscores", config.ClusterID)
	case f.nodeID == 0 || f.nodeID > math.MaxUint32:
		return fmt.Errorf("--node-id is %d, expected 1 to %d", f.nodeID, uint32(math.MaxUint32))
	case !utf8.ValidString(f.zone + f.advertiseAddress + strings.Join(f.initialNodes, ",")):
		return errors.New("--zone, --advertise and --initial-nodes must be valid UTF-8")
	case config.DataDirectory == "":
		return errors.New("--data-dir is empty")
	case config.Node.LoopCount < 1 || config.Node.LoopCount > maxLoopCount:
		return fmt.Errorf("--loops is %d, expected 1 to %d", config.Node.LoopCount, maxLoopCount)
	case config.Node.Settings.DrainWindow < 0 || config.Node.Settings.DrainWindow > handoff.MaxDrainWindow:
		return fmt.Errorf("--drain-window is %v, expected 0 to %v", config.Node.Settings.DrainWindow, handoff.MaxDrainWindow)
	case config.Node.Settings.Retention <= 0:
		return fmt.Errorf("--retention is %v, expected more than 0", config.Node.Settings.Retention)
	case config.Placement.ReplaceAfter <= 0 || config.Placement.Interval <= 0:
		return fmt.Errorf("--replace-after is %v and --placement-interval is %v, expected more than 0", config.Placement.ReplaceAfter, config.Placement.Interval)
	case config.Placement.BalanceAfter < 0 || config.Placement.TransferCooldown < 0:
		return fmt.Errorf("--balance-after is %v and --transfer-cooldown is %v, expected at least 0", config.Placement.BalanceAfter, config.Placement.TransferCooldown)
	case config.CheckInterval < 0:
		return fmt.Errorf("--check-interval is %v, expected at least 0", config.CheckInterval)
	case config.Placement.MaxMovesPerNode < 1:
		return fmt.Errorf("--max-moves is %d, expected at least 1", config.Placement.MaxMovesPerNode)
	case config.Node.MaxFormatVersion < formats.MinVersion || config.Node.MaxFormatVersion > formats.LatestVersion:
		return fmt.Errorf("--max-format-version is %d, but this build supports %d to %d", config.Node.MaxFormatVersion, formats.MinVersion, formats.LatestVersion)
	}
	for _, address := range f.config.Node.JoinAddresses {
		if err := checkAddress(address); err != nil {
			return fmt.Errorf("--join: %w", err)
		}
	}
	return nil
}

// parseSize parses a positive number of MiB or GiB into bytes.
func parseSize(text string) (int64, error) {
	for unit, unitBytes := range map[string]int64{"MiB": 1 << 20, "GiB": 1 << 30} {
		digits, hasUnit := strings.CutSuffix(text, unit)
		if count, err := strconv.ParseInt(digits, 10, 32); hasUnit && err == nil && count > 0 {
			return count * unitBytes, nil
		}
	}
	return 0, fmt.Errorf("size is %q, expected a positive integer and a unit, such as 512MiB or 4GiB", text)
}

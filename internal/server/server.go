// Package server runs one node as a process: it gives package node real clocks,
// event loops, sockets and disks, and authorizes what arrives from the network.
//
// A process calls Start once, and exits after Close. The engine is not flushed, so
// every start replays the log, as it does after a crash. A disk error ends the
// process.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/disk/datadir"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
	"github.com/handoffdb/handoffdb/internal/gateway"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/security/audit"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/util/memoryholder"
)

// Config describes one server.
type Config struct {
	Node      node.Config
	Placement placement.Settings
	// CheckInterval is that of replicacheck.Monitor.
	CheckInterval time.Duration
	ClusterID     string
	DataDirectory string
	ListenAddress string
	// HTTPAddress and GatewayAddress are optional.
	HTTPAddress, GatewayAddress string
	// PeerAddresses replace the advertised addresses of peers, by node ID.
	PeerAddresses map[uint64]string
	// CertificateDirectory enables mutual TLS on all ports.
	CertificateDirectory string
	// ReloadSignals makes the node read CertificateDirectory again, also while Start blocks.
	ReloadSignals <-chan os.Signal
	// Insecure allows addresses other than loopback without TLS.
	Insecure   bool
	CacheBytes int64
	// MinEpoch is set when the node starts again after a SupersededError.
	MinEpoch uint64
	Logger   *slog.Logger
	// FlushLog precedes an exit. It must return even if the log is not read.
	FlushLog func()
}

// Server is a running node. Its methods are safe for concurrent use.
type Server struct {
	stopMemoryHolder func()

	config Config
	logger *slog.Logger
	// directory must stay reachable, or the collector would release its lock.
	directory *datadir.Directory
	// credentials is nil without TLS.
	credentials  *security.NodeCredentials
	audit        *audit.Log
	acceptor     transport.Acceptor
	store        *engine.Pebble
	log          *wal.Log
	diskEvidence nodeenv.DiskEvidence
	network      *transport.Network
	successors   successorSet
	gate         *clusterGate
	// waiting is set while the node has no data.
	waiting atomic.Pointer[waitingNode]
	// gateway is nil without a GatewayAddress.
	gateway       *gateway.Server
	gatewayClient selfConnection[*client.Client]
	consoleAdmin  selfConnection[*admin.Admin]
	activity      metrics.ActivityLog
	backupTasks   tasks.Host
	archiver      archiver.Coordinator

	// loopbackAddress is where the process reaches its own node.
	loopbackAddress string
	// controllerErr is the result of the placement controller's latest attempt to connect.
	controllerErr atomic.Pointer[error]
	replicaChecks *replicacheck.Monitor

	// reloads tells runController of new certificates.
	reloads   chan struct{}
	conflicts chan error
	refusal   atomic.Pointer[refusal]

	// node, runtime and network may be used once isReady is set.
	runtime *systemRuntime
	node    *node.Node
	isReady atomic.Bool

	limits clientLimits
	// backlogMutex is held by the one client reader that polls the backlog.
	backlogMutex sync.Mutex
	// warnings limits the log lines that other machines can cause.
	warnings *rate.Limiter
}

// Start opens the data directory and serves until the process exits. With an empty
// directory it first waits for a cluster, until ctx ends. After an error, the process
// must exit as well.
func Start(ctx context.Context, config Config) (*Server, error) {
	prepareHeap()
	const warningsPerSecond, warningBurst = 1, 20
	s := &Server{config: config, logger: config.Logger, warnings: rate.NewLimiter(warningsPerSecond, warningBurst), reloads: make(chan struct{}, 1)}
	s.conflicts = make(chan error, 1)
	s.acceptor.Local = transport.Identity{ClusterID: config.ClusterID, NodeID: config.Node.Node.Id, Incarnation: rand.Uint64()}
	s.gatewayClient.server, s.gatewayClient.connect = s, client.Connect
	s.consoleAdmin.server, s.consoleAdmin.connect = s, admin.Connect
	s.gate = newClusterGate(s)
	if err := errors.Join(s.loadCredentials(), s.startLimits()); err != nil {
		return nil, err
	}
	go func() {
		for range config.ReloadSignals {
			s.reloadCredentials()
		}
	}()
	listenAddress, err := s.resolveAddress(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen address: %w", err)
	}
	var httpAddress, gatewayAddress *net.TCPAddr
	if config.HTTPAddress != "" {
		if httpAddress, err = s.resolveAddress(config.HTTPAddress); err != nil {
			return nil, fmt.Errorf("HTTP address: %w", err)
		}
	}
	if config.GatewayAddress != "" {
		if gatewayAddress, err = s.resolveAddress(config.GatewayAddress); err != nil {
			return nil, fmt.Errorf("gateway address: %w", err)
		}
	}
	if s.directory, err = datadir.Open(config.DataDirectory, config.ClusterID, config.Node.Node.Id); err != nil {
		return nil, err
	}
	if s.stopMemoryHolder, err = memoryholder.Start(s.directory.GetLockFile()); err != nil {
		s.logger.Warn("peers will notice a crash of this process later", "error", err)
	}
	s.startAuditLog()
	if err := s.prepareBackups(); err != nil {
		return nil, err
	}
	// Listening first keeps an unusable address out of a new node's state.
	if err := s.listen(listenAddress); err != nil {
		return nil, err
	}
	if httpAddress != nil {
		if err := s.listenHTTP(httpAddress); err != nil {
			return nil, err
		}
	}
	if gatewayAddress != nil {
		if err := s.listenGateway(gatewayAddress); err != nil {
			return nil, err
		}
	}
	if err := s.startNode(ctx); err != nil {
		return nil, err
	}
	s.logger.Info("serving", "cluster", config.ClusterID, "cluster_identity", s.node.GetClusterRecord().Identity,
		"address", listenAddress, "http_address", config.HTTPAddress,
		"gateway_address", config.GatewayAddress, "tls", s.credentials != nil, "loop_count", config.Node.LoopCount, "pid", os.Getpid())
	return s, nil
}

// resolveAddress resolves an address to listen on, if the node may do so.
func (s *Server) resolveAddress(address string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || s.credentials != nil || s.config.Insecure {
		return resolved, err
	}
	return resolved, security.RequireLoopback(resolved)
}

func (s *Server) startNode(ctx context.Context) (err error) {
	disk := startDiskMonitor(s.config.DataDirectory, s.logger)
	table, err := s.directory.LoadProcessEpochs(disk.HandleNoSpace)
	if err != nil {
		return err
	}
	if err := s.openStorage(disk); err != nil {
		return err
	}
	store := s.store
	record, err := s.establishMembership(ctx, store)
	if err != nil {
		return err
	}
	s.acceptor.Local.FoundingDigest = record.FoundingDigest
	s.config.Node.Fatal, s.config.Node.SaveClusterRecord = s.exitOnError, s.directory.SaveClusterRecord
	if err := s.startNetwork(table); err != nil {
		return err
	}
	files, err := openRetainedFiles(s.directory.GetLogPath(), disk)
	if err != nil {
		return err
	}
	files.fatal, files.fileSystem = s.exitOnError, store.MonitorReads(files.fileSystem)
	if s.runtime, err = newRuntime(disk, s.config.Node.LoopCount); err != nil {
		return err
	}
	s.node, err = node.New(s.config.Node, nodeenv.Environment{
		Runtime: s.runtime, Network: s.network, Log: s.log, Files: files, Engine: store, Logger: s.logger,
		DiskEvidence: s.diskEvidence, ClearDiskEvidence: s.clearDiskEvidence,
	})
	if err != nil {
		return err
	}
	s.network.Start(peerHandler{s.node, &s.successors})
	s.runtime.start(s.log, s.node.IsPreempting)
	s.replicaChecks = &replicacheck.Monitor{NodeID: s.config.Node.Node.Id, Interval: s.config.CheckInterval, GetClientConfig: s.getSelfConfig, Logger: s.logger}
	s.isReady.Store(true)
	go disk.reclaimSpace(s.node, store)
	go s.renewOriginPeriodically()
	go s.runController()
	go s.runReceiptKeeper()
	go s.archiver.Run()
	go s.replicaChecks.Run(s.newSelfContext(context.Background()))
	go s.runDiscovery()
	go s.recordActivity()
	return nil
}

// startNetwork gives the process its epoch. The wall time usually spares a node with an
// empty or old disk the second start that a low epoch would cost.
func (s *Server) startNetwork(table *processepoch.Table) error {
	local := &s.acceptor.Local
	process, err := table.StartProcess(local.NodeID, max(s.config.MinEpoch, uint64(max(time.Now().UnixMicro(), 0))), local.Incarnation)
	if err != nil {
		return err
	}
	local.Epoch = process.Epoch
	options := transport.NetworkOptions{
		Local: *local, Epochs: table, Gate: s.gate, HandleConflict: s.handleConflict,
		GetTLS: s.getTLSConfig, AddressOverrides: s.config.PeerAddresses, Logger: s.logger,
	}
	if s.credentials != nil {
		options.WatchConnection = s.credentials.WatchConnection
	}
	s.network = transport.NewNetwork(options)
	s.acceptor.Gate, s.acceptor.Admit = s.gate, s.network.AdmitPeer
	return nil
}

// Close ends the log cleanly, so that the next start can tell damage in its last
// records from a torn write. The node acknowledges no write afterwards.
func (s *Server) Close() error {
	defer s.stopMemoryHolder()
	defer s.audit.Flush()
	return s.log.Close()
}

func (s *Server) exitOnError(err error) {
	s.logger.Error("fatal error", "error", err)
	s.config.FlushLog()
	os.Exit(1)
}

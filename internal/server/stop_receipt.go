package server

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/cleanstop"
)

func (s *Server) getReceiptConfig() cleanstop.Config {
	local := &s.acceptor.Local
	return cleanstop.Config{
		Node: s.node, Process: &api.NodeProcess{NodeId: local.NodeID, Epoch: local.Epoch, Incarnation: local.Incarnation},
		GetClientConfig: s.getSelfConfig, Logger: s.logger,
		ImportProcesses: func(processes []*api.NodeProcess) {
			s.network.ImportProcesses(&api.RecoveryReply{Processes: processes})
		},
	}
}

func (s *Server) runReceiptKeeper() {
	cleanstop.RunKeeper(s.newSelfContext(context.Background()), s.getReceiptConfig())
}

func (s *Server) storeReceipt() {
	if replicaCount, err := cleanstop.StoreReceipt(s.newSelfContext(context.Background()), s.getReceiptConfig()); err != nil {
		s.logger.Warn("cannot store the stop receipt, so the node loses its votes until it returns", "error", err)
	} else if replicaCount > 0 {
		s.logger.Info("stored the stop receipt", "replica_count", replicaCount)
	}
}

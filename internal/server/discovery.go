package server

import (
	"context"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// discoveryInterval spaces the rounds, which continue while any peer is down.
	discoveryInterval = 500 * time.Millisecond
	// seedTimeout is how long a silent seed delays the next round.
	seedTimeout = 2 * time.Second
)

// runDiscovery asks the addresses on the command line for those of the peers that the
// node cannot reach.
func (s *Server) runDiscovery() {
	for ; ; time.Sleep(discoveryInterval) {
		var queries sync.WaitGroup
		for _, address := range s.node.SelectSeeds() {
			queries.Go(func() {
				if err := s.querySeed(address); err != nil {
					s.logger.Debug("seed does not answer", "address", address, "error", err)
				}
			})
		}
		queries.Wait()
	}
}

func (s *Server) querySeed(address string) error {
	ctx, cancel := context.WithTimeout(context.Background(), seedTimeout)
	defer cancel()
	conn, err := s.network.DialNode(ctx, address, 0)
	if err != nil {
		return err
	}
	defer conn.Close()
	response, err := conn.Exchange(ctx, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: api.MetadataPartitionID}}})
	if err != nil {
		return err
	}
	if entries := response.GetRoutes().GetNodes(); len(entries) > 0 {
		s.node.HandleSeedEntries(conn.GetRemote().NodeID, entries)
	}
	return nil
}

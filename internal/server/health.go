package server

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/server/exporter"
)

// statusTimeout is how long the event loops may take to report before the node
// counts as unhealthy.
const statusTimeout = 5 * time.Second

var errExcluded = errors.New("node has left the cluster")

// statusReceiver is an env.Sender for one response to GetNodeStatus.
type statusReceiver chan *api.Response

func (r statusReceiver) Send(message proto.Message) { r <- message.(*api.Response) }

func (statusReceiver) Flush() {}

// getStatus collects the node's status from all its event loops.
func (s *Server) getStatus() (*api.NodeStatus, error) {
	if !s.isReady.Load() {
		return nil, s.getStartError()
	}
	receiver := make(statusReceiver, 1)
	s.node.HandleRequest(&api.Request{Id: 1, Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{}}}, receiver)
	select {
	case response := <-receiver:
		if response.Error != nil {
			return nil, fmt.Errorf("%w: %s", errExcluded, response.Error.Message)
		}
		return response.NodeStatus, nil
	case <-time.After(statusTimeout):
		return nil, fmt.Errorf("event loops did not answer within %v", statusTimeout)
	}
}

// checkReadiness returns why a node cannot take over the leaders of another.
func checkReadiness(status *api.NodeStatus) error {
	if status.Draining {
		return errors.New("node is draining")
	}
	if reason := status.DescribeFault(); reason != "" {
		return errors.New(reason)
	}
	for _, replica := range status.Replicas {
		if len(replica.MarkedVoters) > 0 {
			return fmt.Errorf("partition %d is unavailable: %s", replica.Route.GetPartition().GetId(), replica.Detail)
		}
	}
	for _, replica := range status.Replicas {
		if replica.IsCatchingUp(status.Node.GetId()) {
			return fmt.Errorf("partition %d is recovering: %s", replica.Route.GetPartition().GetId(), cmp.Or(replica.Detail, "it does not vote yet"))
		}
	}
	return nil
}

// checkServerReadiness adds the faults that the node's status does not show.
func (s *Server) checkServerReadiness(status *api.NodeStatus) error {
	if err := cmp.Or(s.checkRefusal(), checkReadiness(status)); err != nil {
		return err
	}
	if err := s.controllerErr.Load(); err != nil && *err != nil && s.node.IsMetadataLeader() {
		return fmt.Errorf("placement controller cannot connect: %w", *err)
	}
	return nil
}

// serveHealth succeeds during the replay of the log, which a restart would only repeat,
// and after a decommission, when the node would refuse to start.
func (s *Server) serveHealth(writer http.ResponseWriter, _ *http.Request) {
	_, err := s.getStatus()
	if errors.Is(err, errStarting) || errors.Is(err, errExcluded) {
		err = nil
	}
	writeCheckResult(writer, err)
}

func (s *Server) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	status, err := s.getStatus()
	if err == nil {
		err = s.checkServerReadiness(status)
	}
	writeCheckResult(writer, err)
}

func writeCheckResult(writer http.ResponseWriter, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(writer, "ok")
	}
}

func (s *Server) getExporterState() (state exporter.State) {
	state.Connections, state.Backups = s.limits.getConnectionStatistics(), s.archiver.GetStatus()
	if s.credentials != nil {
		state.CertificateExpiry = s.credentials.GetExpiry()
	}
	if s.isReady.Load() {
		state.ReplicaChecks, state.ClockOffset = s.replicaChecks.GetStatistics(), s.node.GetClockOffset()
		usage, _ := volume.FileSystem.GetDiskUsage(s.config.DataDirectory) // A failure also marks the disk as full.
		state.Storage = &exporter.Storage{TotalBytes: usage.TotalBytes, FreeBytes: usage.AvailBytes, Engine: s.store.GetStatistics()}
	}
	if status, err := s.getStatus(); err == nil {
		state.Status, state.IsReady = status, s.checkServerReadiness(status) == nil
	}
	return state
}

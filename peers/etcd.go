package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const (
	// etcdAttemptTimeout bounds the wait for a proposal that Raft has dropped
	// silently. The server's own timeout is several seconds.
	etcdAttemptTimeout = time.Second
	// etcdPageRows keeps a scan's response below gRPC's limit of 4 MiB.
	etcdPageRows = 5000
)

// etcd runs a payment as one Txn that reads and one that compares and swaps. The
// server has neither open transactions nor an atomic increment.
type etcd struct {
	*host
	connections []*grpc.ClientConn
	// leaderIndex is the member that receives all requests.
	leaderIndex atomic.Int64
	discovery   singleflight.Group
}

func startEtcd(ctx context.Context, h *host) (system, error) {
	ports, err := h.allocatePorts(2 * replicaCount)
	if err != nil {
		return nil, err
	}
	clientPorts, peerPorts := ports[:replicaCount], ports[replicaCount:]
	var members []string
	for index, port := range peerPorts {
		members = append(members, fmt.Sprintf("member%d=http://%s", index, formatAddress(port)))
	}
	s := &etcd{host: h}
	for index, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		address := formatAddress(clientPorts[index])
		_, err := h.startServer(name, "etcd", []string{"GOGC=1000"},
			"--name", name, "--data-dir", h.getPath(name), "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--quota-backend-bytes=8589934592", "--max-txn-ops=1000", "--snapshot-count=100000",
			"--heartbeat-interval=100", "--election-timeout=600", "--log-level=error")
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.connections = append(s.connections, connection)
	}
	if err := waitUntil(ctx, "etcd has a leader", s.discoverLeader); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *etcd) Close() (err error) {
	for _, connection := range s.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

func (s *etcd) getKVClient() etcdserverpb.KVClient {
	return etcdserverpb.NewKVClient(s.connections[s.leaderIndex.Load()])
}

func (s *etcd) fetchStatus(ctx context.Context, index int) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(s.connections[index]).Status(ctx, &etcdserverpb.StatusRequest{})
}

// discoverLeader updates leaderIndex.
func (s *etcd) discoverLeader(ctx context.Context) error {
	_, err, _ := s.discovery.Do("", func() (any, error) {
		for index := range s.connections {
			if status, err := s.fetchStatus(ctx, index); err == nil && status.Leader == status.Header.MemberId {
				s.leaderIndex.Store(int64(index))
				return nil, nil
			}
		}
		return nil, errors.New("no member is the leader")
	})
	return err
}

func newEtcdPut(key, value []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: value}}}
}

// newEtcdGet reads the member's local state. The commit's comparisons reject a
// stale value.
func newEtcdGet(key []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: key, Serializable: true}}}
}

// newEtcdComparison requires that key was last modified at revision, or is absent
// if revision is 0.
func newEtcdComparison(key []byte, revision int64) *etcdserverpb.Compare {
	return &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_MOD, TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: revision}}
}

func (s *etcd) InsertRows(ctx context.Context, rows []workload.Row) error {
	var transaction etcdserverpb.TxnRequest
	for _, row := range rows {
		transaction.Success = append(transaction.Success, newEtcdPut(row.Key, row.Value))
	}
	_, err := s.getKVClient().Txn(ctx, &transaction)
	return err
}

func (s *etcd) ExecutePayment(ctx context.Context, request workload.Request) error {
	return retryPayment(ctx, func() error {
		err := s.attemptPayment(ctx, request)
		if err != nil && !errors.Is(err, errConflict) {
			return errors.Join(err, s.discoverLeader(ctx))
		}
		return err
	})
}

func (s *etcd) attemptPayment(ctx context.Context, request workload.Request) error {
	ctx, cancel := context.WithTimeout(ctx, etcdAttemptTimeout)
	defer cancel()
	reads, err := s.getKVClient().Txn(ctx, &etcdserverpb.TxnRequest{
		Success: []*etcdserverpb.RequestOp{newEtcdGet(request.Ledger.Key), newEtcdGet(request.PayerKey), newEtcdGet(request.PayeeKey)},
	})
	if err != nil {
		return err
	}
	if len(reads.Responses[0].GetResponseRange().Kvs) > 0 {
		return errAlreadyApplied
	}
	swap := &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{newEtcdPut(request.Ledger.Key, request.Ledger.Value)}}
	for index, change := range listChanges(request) {
		rows := reads.Responses[index+1].GetResponseRange().Kvs
		if len(rows) == 0 {
			return fmt.Errorf("account %q does not exist", change.key)
		}
		value, err := workload.AdjustBalance(rows[0].Value, change.delta)
		if err != nil {
			return err
		}
		swap.Compare = append(swap.Compare, newEtcdComparison(change.key, rows[0].ModRevision))
		swap.Success = append(swap.Success, newEtcdPut(change.key, value))
	}
	swap.Compare = append(swap.Compare, newEtcdComparison(request.Ledger.Key, 0))
	response, err := s.getKVClient().Txn(ctx, swap)
	if err == nil && !response.Succeeded {
		return errConflict
	}
	return err
}

func (s *etcd) ScanRows(ctx context.Context, start, end []byte) iter.Seq2[workload.Row, error] {
	return func(yield func(workload.Row, error) bool) {
		request := &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, Limit: etcdPageRows}
		for {
			page, err := s.getKVClient().Range(ctx, request)
			if err != nil {
				yield(workload.Row{}, err)
				return
			}
			for _, row := range page.Kvs {
				if !yield(workload.Row{Key: row.Key, Value: row.Value}, nil) {
					return
				}
			}
			if !page.More {
				return
			}
			request.Key = append(page.Kvs[len(page.Kvs)-1].Key, 0)
		}
	}
}

func (s *etcd) switchLeader(ctx context.Context) error {
	leaderIndex := int(s.leaderIndex.Load())
	target, err := s.fetchStatus(ctx, (leaderIndex+1)%replicaCount)
	if err != nil {
		return err
	}
	_, err = etcdserverpb.NewMaintenanceClient(s.connections[leaderIndex]).MoveLeader(ctx, &etcdserverpb.MoveLeaderRequest{TargetID: target.Header.MemberId})
	return err
}

func (s *etcd) killLeader(context.Context) (func() error, error) {
	leader := s.servers[s.leaderIndex.Load()]
	leader.stopProcess(syscall.SIGKILL)
	return leader.startProcess, nil
}

func (s *etcd) checkReplicas(ctx context.Context) error {
	if err := s.discoverLeader(ctx); err != nil {
		return err
	}
	leader, err := s.fetchStatus(ctx, int(s.leaderIndex.Load()))
	if err != nil {
		return err
	}
	for index := range s.connections {
		status, err := s.fetchStatus(ctx, index)
		if err != nil {
			return err
		}
		if status.RaftAppliedIndex < leader.RaftIndex {
			return fmt.Errorf("member %d has applied index %d, expected %d", index, status.RaftAppliedIndex, leader.RaftIndex)
		}
	}
	return nil
}

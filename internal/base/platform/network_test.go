package platform

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// testTimeout only ends a test that hangs.
const testTimeout = 30 * time.Second

func listenOnLoopback(t *testing.T) *net.TCPListener {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// startNode passes each request to handle, and returns the node's address.
func startNode(t *testing.T, handle func(*transport.Conn, *api.Request)) string {
	return startNodeOfCluster(t, "first", handle)
}

func startNodeOfCluster(t *testing.T, clusterID string, handle func(*transport.Conn, *api.Request)) string {
	acceptor := &transport.Acceptor{Local: transport.Identity{ClusterID: clusterID}}
	listener := listenOnLoopback(t)
	go func() {
		for {
			tcp, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			conn, err := acceptor.Accept(t.Context(), tcp)
			if err != nil {
				return
			}
			for request := (&api.Request{}); conn.Receive(request) == nil; request = (&api.Request{}) {
				handle(conn, request)
			}
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

// echoPartitionID answers with the request's partition ID as the epoch.
func echoPartitionID(conn *transport.Conn, request *api.Request) {
	conn.Send(&api.Response{Id: request.Id, Epoch: request.PartitionId})
	conn.Flush()
}

func TestMailboxesReceiveOnlyTheirOwnResponses(t *testing.T) {
	address, network := startNode(t, echoPartitionID), newNetwork(nil)
	defer network.Close()
	var group sync.WaitGroup
	for caller := range uint64(8) {
		group.Go(func() {
			for index := range uint64(200) {
				tag, mailbox := caller<<32|index, network.NewMailbox()
				mailbox.Send(address, tag, &api.Request{PartitionId: tag})
				// Every other response is abandoned, and must not reach a recycled mailbox.
				if index%2 == 0 {
					if delivery, _ := mailbox.Receive(t.Context(), testTimeout); delivery.Tag != tag || delivery.Response == nil || delivery.Response.Epoch != tag {
						t.Errorf("delivery is %+v, expected tag and epoch %d", delivery, tag)
					}
				}
				mailbox.Close()
			}
		})
	}
	group.Wait()
}

func TestSilentDialDoesNotDelayOtherNodes(t *testing.T) {
	silentAddress, address, network := listenOnLoopback(t).Addr().String(), startNode(t, echoPartitionID), newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(silentAddress, 1, &api.Request{})
	mailbox.Send(address, 2, &api.Request{})
	if delivery, _ := mailbox.Receive(t.Context(), testTimeout); delivery.Tag != 2 || delivery.Err != nil {
		t.Errorf("first delivery is %+v, expected a response with tag 2", delivery)
	}
}

func TestFailedConnectionIsReportedAndReplaced(t *testing.T) {
	address := startNode(t, func(conn *transport.Conn, request *api.Request) {
		if request.PartitionId == 0 {
			conn.Close()
		}
		echoPartitionID(conn, request)
	})
	network := newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(address, 1, &api.Request{})
	delivery, _ := mailbox.Receive(t.Context(), testTimeout)
	if delivery.Tag != 1 || delivery.Err == nil {
		t.Fatalf("delivery is %+v, expected a failure with tag 1", delivery)
	}
	for deadline := time.Now().Add(testTimeout); delivery.Response == nil; {
		if time.Now().After(deadline) {
			t.Fatalf("delivery is %+v, expected a response on a new connection", delivery)
		}
		mailbox.Send(address, 2, &api.Request{PartitionId: 1})
		delivery, _ = mailbox.Receive(t.Context(), testTimeout)
	}
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	network := newNetwork(nil)
	defer network.Close()
	mailbox := network.NewMailbox()
	defer mailbox.Close()
	for _, clusterID := range []string{"first", "second", "first"} {
		mailbox.Send(startNodeOfCluster(t, clusterID, echoPartitionID), 1, &api.Request{})
		delivery, _ := mailbox.Receive(t.Context(), testTimeout)
		if expected := clusterID == "first"; (delivery.Response != nil) != expected || (delivery.Err == nil) != expected {
			t.Errorf("delivery from cluster %q is %+v, expected a response only from the first cluster", clusterID, delivery)
		}
	}
}

func TestCloseTransmitsOneWayRequests(t *testing.T) {
	requests := make(chan *api.Request, 1)
	address, network := startNode(t, func(_ *transport.Conn, request *api.Request) { requests <- request }), newNetwork(nil)
	network.SendOneWay(address, &api.Request{Id: 9, PartitionId: 5})
	network.Close()
	select {
	case request := <-requests:
		if request.Id != 0 || request.PartitionId != 5 {
			t.Errorf("request is %v, expected ID 0 and partition 5", request)
		}
	case <-time.After(testTimeout):
		t.Error("node received no request")
	}
}

func TestWakeInterruptsNextReceive(t *testing.T) {
	mailbox := newNetwork(nil).NewMailbox()
	defer mailbox.Close()
	mailbox.Wake()
	if delivery, ok := mailbox.Receive(t.Context(), time.Hour); ok {
		t.Errorf("Receive = %+v, expected no delivery", delivery)
	}
}

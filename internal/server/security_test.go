package server_test

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
)

func loadConfig(t *testing.T, directory string) *tls.Config {
	t.Helper()
	config, err := security.LoadConfig(directory)
	require.NoError(t, err)
	return config
}

func createAuthority(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, security.CreateAuthority(security.Options{Directory: directory}))
	return directory
}

// issueCertificate replaces directory by credentials of role that trust only authority,
// and loads them.
func issueCertificate(t *testing.T, authority string, role security.Role, directory string) *tls.Config {
	require.NoError(t, os.RemoveAll(directory))
	options := security.Options{Directory: directory}
	require.NoError(t, security.CreateCertificate(authority, role, []string{"127.0.0.1"}, options))
	return loadConfig(t, directory)
}

// isClientAccepted also checks that a refusal is reported as one.
func isClientAccepted(t *testing.T, node localcluster.Node, config *tls.Config) bool {
	conn, err := transport.Dial(t.Context(), node.Address, transport.DialOptions{TLS: config})
	if err == nil {
		conn.Close()
	} else if !errors.As(err, new(*transport.RefusedError)) {
		t.Errorf("Dial = %v, expected a RefusedError", err)
	}
	return err == nil
}

func isHTTPAccepted(node localcluster.Node, config *tls.Config) bool {
	scheme := "https://"
	if config == nil {
		scheme = "http://"
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: testTimeout}
	response, err := httpClient.Get(scheme + node.HTTPAddress + "/console/state")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// isGatewayAccepted reads a key, which needs the gateway's own connection too.
func isGatewayAccepted(t *testing.T, node localcluster.Node, config *tls.Config) bool {
	transportCredentials := insecure.NewCredentials()
	if config != nil {
		transportCredentials = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient(node.GatewayAddress, grpc.WithTransportCredentials(transportCredentials))
	require.NoError(t, err)
	defer conn.Close()
	_, err = gateway.NewGatewayClient(conn).Get(t.Context(), &gateway.GetRequest{Key: []byte("a")})
	return err == nil
}

// handshakeObserver receives the log line with which a network reports the result
// of its first handshake.
type handshakeObserver chan string

func (o handshakeObserver) Write(line []byte) (int, error) {
	select {
	case o <- string(line):
	default:
	}
	return len(line), nil
}

func (handshakeObserver) HandlePeerMessage(uint64, *peerpb.PeerMessage) {}

func (handshakeObserver) HandlePeerDisconnect(uint64) {}

// openGate states an affiliation, and admits every node.
type openGate api.Affiliation

func (g openGate) GetAffiliation() api.Affiliation { return api.Affiliation(g) }

func (openGate) CheckNode(uint64, api.Affiliation, uint32) error { return nil }

func isPeerAccepted(t *testing.T, clusterID string, gate openGate, node localcluster.Node, config *tls.Config) bool {
	observer := make(handshakeObserver, 1)
	table, err := processepoch.Load(nil, func([]byte) error { return nil })
	require.NoError(t, err)
	network := transport.NewNetwork(transport.NetworkOptions{
		Epochs: table,
		Gate:   gate,
		Local:  transport.Identity{ClusterID: clusterID, NodeID: 99},
		GetTLS: func() *tls.Config { return config },
		Logger: slog.New(slog.NewTextHandler(observer, nil)),
	})
	defer network.Close()
	network.Start(observer)
	network.SetAddress(node.ID, node.Address)
	sender := network.GetSender(node.ID, env.ClassControl)
	sender.Send(&peerpb.PeerMessage{})
	sender.Flush()
	line := <-observer
	isAccepted := strings.Contains(line, "peer connected")
	if !isAccepted && !strings.Contains(line, "handshake refused") {
		t.Errorf("network logged %q, expected a connection or a refusal", line)
	}
	return isAccepted
}

func TestEveryPortChecksCertificates(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	node, authority, foreignAuthority := cluster.Nodes[0], filepath.Join(cluster.Directory, "certs", "ca"), createAuthority(t)
	trusted := cluster.GetClientConfig().TLS.RootCAs
	// present trusts the node, and sends a certificate whichever issuers it asks for.
	present := func(authority string, role security.Role) *tls.Config {
		certificate := issueCertificate(t, authority, role, t.TempDir()).Certificates[0]
		return &tls.Config{RootCAs: trusted, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &certificate, nil
		}}
	}
	conn, err := transport.Dial(t.Context(), node.Address, transport.DialOptions{TLS: cluster.GetClientConfig().TLS})
	require.NoError(t, err)
	defer conn.Close()
	gate := openGate(conn.GetAffiliation())
	type access struct{ client, peer, http, gateway bool }
	testCases := []struct {
		name     string
		config   *tls.Config
		expected access
	}{
		{"plaintext", nil, access{}},
		{"no certificate", &tls.Config{RootCAs: trusted}, access{}},
		{"foreign admin", present(foreignAuthority, security.RoleAdmin), access{}},
		{"foreign node", present(foreignAuthority, security.RoleNode), access{}},
		{"unknown role", present(authority, "auditor"), access{}},
		{"application", present(authority, security.RoleApplication), access{client: true, gateway: true}},
		{"reader", present(authority, security.RoleReader), access{client: true, http: true, gateway: true}},
		{"admin", present(authority, security.RoleAdmin), access{client: true, http: true, gateway: true}},
		{"node", present(authority, security.RoleNode), access{client: true, peer: true, gateway: true}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			config := testCase.config
			actual := access{isClientAccepted(t, node, config), isPeerAccepted(t, cluster.ID, gate, node, config), isHTTPAccepted(node, config), isGatewayAccepted(t, node, config)}
			if actual != testCase.expected {
				t.Errorf("access is %+v, expected %+v", actual, testCase.expected)
			}
		})
	}
	t.Run("node of another cluster", func(t *testing.T) {
		if isPeerAccepted(t, "other", gate, node, present(authority, security.RoleNode)) {
			t.Error("the node accepted the peer")
		}
		waitForLog(t, cluster, node.ID, `dialer expects cluster \"other\"`)
	})
}

func TestApplicationWritesRowsButCannotAdminister(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{TLS: true})
	config := loadConfig(t, cluster.GetCertificateDirectory(security.RoleApplication))
	application, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.GetEndpoints(), TLS: config})
	require.NoError(t, err)
	defer application.Close()
	require.NoError(t, application.Apply(t.Context(), client.Put([]byte("a"), []byte("1")), client.Put([]byte("z"), []byte("2"))))

	conn, err := transport.Dial(t.Context(), cluster.Nodes[0].Address, transport.DialOptions{TLS: config})
	require.NoError(t, err)
	defer conn.Close()
	for _, request := range []*api.Request{
		{Body: &api.Request_Drain{Drain: &api.Drain{Enabled: true}}},
		{PartitionId: api.MetadataPartitionID, Body: &api.Request_Read{Read: &api.Read{Range: &api.RangeRead{}}}},
	} {
		if response := exchangeRequest(t, conn, request); response.GetError().GetCode() != api.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("response to %v is %v, expected PERMISSION_DENIED", request, response)
		}
	}
}

func TestReloadAppliesToAllConnections(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true})
	node, previous := cluster.Nodes[0], cluster.GetClientConfig().TLS
	established, err := transport.Dial(t.Context(), node.Address, transport.DialOptions{TLS: previous})
	require.NoError(t, err)
	defer established.Close()

	if !isGatewayAccepted(t, node, previous) {
		t.Error("the gateway refuses the first certificate")
	}

	authority := createAuthority(t)
	issueCertificate(t, authority, security.RoleNode, cluster.GetCertificateDirectory(security.RoleNode))
	current := issueCertificate(t, authority, security.RoleAdmin, t.TempDir())
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
	waitForLog(t, cluster, node.ID, "reloaded certificates")

	previous = previous.Clone()
	previous.RootCAs = current.RootCAs
	if !isClientAccepted(t, node, current) || !isHTTPAccepted(node, current) || !isGatewayAccepted(t, node, current) {
		t.Error("a certificate of the new authority is refused")
	}
	if isClientAccepted(t, node, previous) || isHTTPAccepted(node, previous) || isGatewayAccepted(t, node, previous) {
		t.Error("a certificate of the removed authority is accepted")
	}
	require.Error(t, established.Receive(&api.Response{}), "the connection of the removed authority stays open")
}

func TestControllerUsesReloadedCertificate(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1, TLS: true, ServerArguments: []string{"--balance-after=0s", "--placement-interval=20ms"}})
	waitForLog(t, cluster, 1, "placement controller started")
	authority := createAuthority(t)
	for _, role := range []security.Role{security.RoleNode, security.RoleAdmin} {
		issueCertificate(t, authority, role, cluster.GetCertificateDirectory(role))
	}
	require.NoError(t, syscall.Kill(cluster.Nodes[0].PID, syscall.SIGHUP))
	waitForLog(t, cluster, 1, "reloaded certificates")

	reloaded, err := localcluster.Load(cluster.Directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reloaded.Stop()) })
	for range 2 {
		_, err = reloaded.AddNode(t.Context())
		require.NoError(t, err)
	}
	// The controller attempts this only after it has reached both new nodes.
	waitForLog(t, cluster, 1, "action.kind=add_replica")
}

package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// closeTimeout bounds how long a connection outlasts its certificate on a busy machine.
const closeTimeout = 5 * time.Second

func startSecureCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{SplitKeys: []string{"m"}, TLS: true})
	c.attachToCluster()
	return c
}

// runCertificateCommand runs "handoffdb cert" with the cluster's authority.
func (c *testCluster) runCertificateCommand(arguments ...string) {
	arguments = append([]string{"cert", arguments[0], "--ca-dir", filepath.Join(c.Directory, "certs", "ca")}, arguments[1:]...)
	output, err := exec.CommandContext(c.ctx, testbinary.GetPath(c.t), arguments...).CombinedOutput()
	require.NoError(c.t, err, "handoffdb %q printed %s", arguments, output)
}

// issueCertificate returns the directory of a new client certificate, and its content.
func (c *testCluster) issueCertificate(flags ...string) (directory string, config *tls.Config) {
	directory = c.t.TempDir()
	c.runCertificateCommand(append([]string{"client", "--dir", directory}, flags...)...)
	config, err := security.LoadConfig(directory)
	c.requireSuccess(err)
	return directory, config
}

func (c *testCluster) countLogLines(nodeID uint64, text string) int {
	content, err := os.ReadFile(c.GetLogPath(nodeID))
	c.requireSuccess(err)
	return strings.Count(string(content), text)
}

func (c *testCluster) reloadCertificates(nodes ...localcluster.Node) {
	for _, node := range nodes {
		reloadCount := c.countLogLines(node.ID, "reloaded certificates")
		c.requireSuccess(syscall.Kill(node.PID, syscall.SIGHUP))
		c.waitUntil("the node has reloaded", func() bool { return c.countLogLines(node.ID, "reloaded certificates") > reloadCount })
	}
}

// renewNodeCertificate returns the certificate that nodes have afterwards.
func (c *testCluster) renewNodeCertificate(lifetime string, nodes ...localcluster.Node) *x509.Certificate {
	directory := c.GetCertificateDirectory(security.RoleNode)
	c.runCertificateCommand("node", "--dir", directory, "--hosts", "127.0.0.1", "--overwrite", "--lifetime", lifetime)
	config, err := security.LoadConfig(directory)
	c.requireSuccess(err)
	c.reloadCertificates(nodes...)
	return config.Certificates[0].Leaf
}

func (c *testCluster) installRevocation(flags ...string) {
	c.runCertificateCommand(append([]string{"revoke"}, flags...)...)
	list, err := os.ReadFile(filepath.Join(c.Directory, "certs", "ca", "ca.crl"))
	c.requireSuccess(err)
	c.requireSuccess(os.WriteFile(filepath.Join(c.GetCertificateDirectory(security.RoleNode), "ca.crl"), list, 0o644))
}

// openConnections returns, for each port of node 1, a function that sends a request on one established connection.
func (c *testCluster) openConnections(config *tls.Config) map[string]func() error {
	conn, err := transport.Dial(c.ctx, c.Nodes[0].Address, transport.DialOptions{TLS: config})
	c.requireSuccess(err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	c.t.Cleanup(func() { conn.Close(); httpClient.CloseIdleConnections() })
	health := healthapi.NewHealthClient(c.dialSecureGateway(config))
	senders := map[string]func() error{
		"client": func() error {
			conn.Send(&api.Request{Id: 1, Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{}}})
			conn.Flush()
			return conn.Receive(&api.Response{})
		},
		"gateway": func() error { _, err := health.Check(c.ctx, &healthapi.HealthCheckRequest{}); return err },
		"HTTP": func() error {
			response, err := httpClient.Get("https://" + c.Nodes[0].HTTPAddress + "/healthz")
			if err == nil {
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, response.Body)
			}
			return err
		},
	}
	c.requireOpen(senders)
	return senders
}

func (c *testCluster) requireOpen(senders map[string]func() error) {
	for port, sendRequest := range senders {
		require.NoError(c.t, sendRequest(), "connection to the %s port", port)
	}
}

func (c *testCluster) checkClosed(senders map[string]func() error) {
	for port, sendRequest := range senders {
		assert.Eventually(c.t, func() bool { return sendRequest() != nil }, closeTimeout, 10*time.Millisecond, "the %s port still serves the connection", port)
		assert.Error(c.t, sendRequest(), "the %s port accepts a new connection", port)
	}
}

// requireIsolation waits until the connections from and to node 1 have ended, and commits without it.
func (c *testCluster) requireIsolation() {
	require.Eventually(c.t, func() bool {
		return c.countLogLines(1, "peer handshake failed") >= 2 && c.countLogLines(2, "peer handshake failed") > 0 && c.countLogLines(3, "peer handshake failed") > 0
	}, closeTimeout, 10*time.Millisecond, "node 1 keeps a peer connection")
	c.commitRows(rows{"alice": "1", "zoe": "2"})
}

func TestExpiryEndsClientConnections(t *testing.T) {
	c := startSecureCluster(t)
	_, config := c.issueCertificate("--role", "admin", "--lifetime", "5s")
	expiring, lasting := c.openConnections(config), c.openConnections(c.GetClientConfig().TLS)
	time.Sleep(time.Until(config.Certificates[0].Leaf.NotAfter))
	c.checkClosed(expiring)
	c.requireOpen(lasting)
}

func TestExpiryEndsConnectionsOfNode(t *testing.T) {
	c := startSecureCluster(t)
	senders := c.openConnections(c.GetClientConfig().TLS)
	time.Sleep(time.Until(c.renewNodeCertificate("4s", c.Nodes[0]).NotAfter))
	c.checkClosed(senders)
	c.requireIsolation()
	c.renewNodeCertificate("1h", c.Nodes[0])
	c.waitUntilHealthy()
}

func TestRevocationEndsClientConnections(t *testing.T) {
	c := startSecureCluster(t)
	directory, config := c.issueCertificate("--role", "admin")
	revoked, lasting := c.openConnections(config), c.openConnections(c.GetClientConfig().TLS)
	c.installRevocation("--cert", filepath.Join(directory, "tls.crt"))
	c.reloadCertificates(c.Nodes...)
	c.checkClosed(revoked)
	c.requireOpen(lasting)
	c.requireCommandFailure("is revoked", "get", "alice", "--certs-dir", directory)
}

func TestRevocationEndsConnectionsOfNode(t *testing.T) {
	c := startSecureCluster(t)
	c.installRevocation("--serial", c.renewNodeCertificate("1h", c.Nodes[0]).SerialNumber.Text(16))
	c.renewNodeCertificate("1h", c.Nodes[1:]...)
	c.requireIsolation()
}

// startPaymentsWithoutRetry pays through application and a gateway, until the returned
// function is called. That checks the balances.
func (c *testCluster) startPaymentsWithoutRetry(application *client.Client, target gateway.GatewayClient) (stopAndCheck func()) {
	var isStopped atomic.Bool
	paymentCount := 0
	payments := startTask(func() error {
		for ; !isStopped.Load(); paymentCount++ {
			if err := application.Begin().Commit(c.ctx, client.Add([]byte("alice"), -1), client.Add([]byte("zoe"), 1)); err != nil {
				return err
			}
			begun, err := target.Begin(c.ctx, &gateway.BeginRequest{Key: []byte("bob")})
			if err != nil {
				return err
			}
			operations := []*gateway.Operation{{Kind: gateway.Operation_ADD, Key: []byte("bob"), Delta: 1}}
			if _, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: begun.Token, Operations: operations}); err != nil {
				return err
			}
		}
		return nil
	})
	return func() {
		isStopped.Store(true)
		c.requireSuccess(<-payments)
		c.requireRows(rows{"alice": fmt.Sprint(-paymentCount), "bob": fmt.Sprint(paymentCount), "zoe": fmt.Sprint(paymentCount)})
	}
}

// newReloadingConfig presents the certificate that directory has at each handshake.
func (c *testCluster) newReloadingConfig(directory string) *tls.Config {
	config, err := security.LoadConfig(directory)
	c.requireSuccess(err)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
		return &certificate, err
	}
	return config
}

func TestRenewalBeforeExpiryFailsNoPayment(t *testing.T) {
	c := startSecureCluster(t)
	directory, _ := c.issueCertificate("--lifetime", "6s")
	expiry := c.renewNodeCertificate("6s", c.Nodes...).NotAfter
	target := gateway.NewGatewayClient(c.dialSecureGateway(c.GetClientConfig().TLS))
	stopAndCheck := c.startPaymentsWithoutRetry(c.connectWithCertificate(c.newReloadingConfig(directory)), target)
	time.Sleep(time.Second)
	c.runCertificateCommand("client", "--dir", directory, "--overwrite")
	c.renewNodeCertificate("1h", c.Nodes...)
	time.Sleep(time.Until(expiry) + 2*time.Second)
	stopAndCheck()
}

// TestAuthorityReplacementFailsNoPayment follows the steps of docs/security.md.
func TestAuthorityReplacementFailsNoPayment(t *testing.T) {
	c := startSecureCluster(t)
	directory, _ := c.issueCertificate()
	authorityDirectory := filepath.Join(c.Directory, "certs", "ca")
	readAuthority := func() []byte {
		content, err := os.ReadFile(filepath.Join(authorityDirectory, "ca.crt"))
		c.requireSuccess(err)
		return content
	}
	trustAuthorities := func(content []byte) {
		for _, directory := range []string{directory, c.GetCertificateDirectory(security.RoleNode)} {
			c.requireSuccess(os.WriteFile(filepath.Join(directory, "ca.crt"), content, 0o644))
		}
		c.reloadCertificates(c.Nodes...)
	}
	oldAuthority := readAuthority()
	c.requireSuccess(security.CreateAuthority(security.Options{Directory: authorityDirectory, Overwrite: true}))
	trustAuthorities(append(oldAuthority, readAuthority()...))
	config := c.newReloadingConfig(directory)
	c.store = c.connectWithCertificate(config)
	_, gatewayConfig := c.issueCertificate()
	gatewayConfig.RootCAs = config.RootCAs
	stopAndCheck := c.startPaymentsWithoutRetry(c.store, gateway.NewGatewayClient(c.dialSecureGateway(gatewayConfig)))
	time.Sleep(time.Second)
	c.renewNodeCertificate("1h", c.Nodes...)
	c.runCertificateCommand("client", "--dir", directory, "--overwrite")
	time.Sleep(time.Second)
	trustAuthorities(readAuthority())
	time.Sleep(time.Second)
	stopAndCheck()
}

func TestGatewayCallOutlastsPreviousNodeCertificate(t *testing.T) {
	c := startSecureCluster(t)
	previous := c.renewNodeCertificate("1h", c.Nodes...)
	target := gateway.NewGatewayClient(c.dialSecureGateway(c.GetClientConfig().TLS))
	holder := c.begin(c.connect(true), rows{"bob": "10"})
	request := c.newGatewayCommit(target, "bob")
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	result := startTask(func() error { _, err := target.Commit(ctx, request); return err })
	c.requireWaiter(holder.ID(), result)
	c.renewNodeCertificate("1h", c.Nodes...)
	c.installRevocation("--serial", previous.SerialNumber.Text(16))
	c.reloadCertificates(c.Nodes...)
	c.requireSuccess(holder.Commit(c.ctx))
	c.requireSuccess(<-result)
	c.requireRows(rows{"bob": "11"})
}

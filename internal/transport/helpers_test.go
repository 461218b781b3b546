package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/security"
)

// testTimeout fails a test that would otherwise hang.
const testTimeout = 30 * time.Second

var testIdentity = Identity{ClusterID: "wallet", NodeID: 1, Incarnation: 7}

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T after %v", value, testTimeout)
	}
	return value
}

// newTLSConfig returns the credentials of a node under a new authority.
func newTLSConfig(t testing.TB) *tls.Config {
	authority, directory := filepath.Join(t.TempDir(), "ca"), t.TempDir()
	require.NoError(t, security.CreateAuthority(security.Options{Directory: authority}))
	require.NoError(t, security.CreateCertificate(authority, security.RoleNode, []string{"127.0.0.1"}, security.Options{Directory: directory}))
	config, err := security.LoadConfig(directory)
	require.NoError(t, err)
	return config
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *tls.Config)) {
	t.Run("plaintext", func(t *testing.T) { test(t, nil) })
	t.Run("TLS", func(t *testing.T) { test(t, newTLSConfig(t)) })
}

// listen passes the result of each handshake to handle, on its own goroutine.
func listen(t testing.TB, acceptor *Acceptor, handle func(*Conn, error)) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			tcp, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go func() { handle(acceptor.Accept(context.Background(), tcp)) }()
		}
	}()
	return listener
}

// connectPair returns both ends of a client connection.
func connectPair(t testing.TB, config *tls.Config) (client, server *Conn) {
	accepted := make(chan *Conn, 1)
	listener := listen(t, &Acceptor{Local: testIdentity, TLS: config}, func(conn *Conn, _ error) { accepted <- conn })
	client, err := Dial(t.Context(), listener.Addr().String(), DialOptions{TLS: config})
	require.NoError(t, err)
	server = receiveValue(t, accepted)
	t.Cleanup(func() {
		client.abort(net.ErrClosed)
		server.abort(net.ErrClosed)
	})
	return client, server
}

// newRequest returns a request whose payload is determined by id.
func newRequest(id uint64, byteCount int) *api.Request {
	key := bytes.Repeat([]byte{byte(id)}, byteCount)
	return &api.Request{Id: id, Body: &api.Request_Split{Split: &api.Split{Key: key}}}
}

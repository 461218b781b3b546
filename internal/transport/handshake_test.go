package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

func newPeerHello() hello {
	return hello{
		FormatVersion: format.LatestVersion,
		MinVersion:    minWireVersion, MaxVersion: maxWireVersion, Kind: kindPeer,
		Source: Identity{ClusterID: testIdentity.ClusterID, NodeID: 2}, DestinationID: testIdentity.NodeID,
	}
}

func TestNegotiate(t *testing.T) {
	testCases := []struct {
		name            string
		change          func(*hello)
		expectedRefusal string
	}{
		{"same version", func(*hello) {}, ""},
		{"newer compatible dialer", func(h *hello) { h.MaxVersion += 5 }, ""},
		{"anonymous client", func(h *hello) { h.Kind, h.Source, h.DestinationID = kindClient, Identity{}, 0 }, ""},
		{"newer dialer", func(h *hello) { h.MinVersion, h.MaxVersion = 98, 99 }, "wire versions 98 to 99"},
		{"older dialer", func(h *hello) { h.MinVersion, h.MaxVersion = 0, 0 }, "wire versions 0 to 0"},
		{"unknown kind", func(h *hello) { h.Kind = "gateway" }, `kind is "gateway"`},
		{"peer without cluster", func(h *hello) { h.Source.ClusterID = "" }, `expects cluster ""`},
		{"peer without destination", func(h *hello) { h.DestinationID = 0 }, "expects node 0"},
		{"peer of another founding", func(h *hello) { h.Source.FoundingDigest = "0123" }, "founded with different"},
		{"peer with own ID", func(h *hello) { h.Source.NodeID = testIdentity.NodeID }, "peer has node ID 1"},
		{"unknown class", func(h *hello) { h.Class = env.ClassCount }, "class is 3"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			greeting := newPeerHello()
			testCase.change(&greeting)
			version, err := greeting.negotiate(testIdentity)
			if testCase.expectedRefusal != "" {
				requireRefusal(t, err, testCase.expectedRefusal)
			} else if err != nil || version != maxWireVersion {
				t.Errorf("negotiate(%+v) = %d, %v, expected version %d", greeting, version, err, maxWireVersion)
			}
		})
	}
}

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if !errors.As(err, new(*RefusedError)) || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected a RefusedError with %q", err, expected)
	}
}

func TestRefusalIsExplainedOnBothEnds(t *testing.T) {
	config := newTLSConfig(t)
	testCases := []struct {
		name     string
		nodeTLS  *tls.Config
		options  DialOptions
		expected string
	}{
		{"other cluster", nil, DialOptions{ClusterID: "ledger"}, `expects cluster "ledger", but node 1 belongs to cluster "wallet"`},
		{"other node", config, DialOptions{TLS: config, NodeID: 4}, "expects node 4, but this address belongs to node 1"},
		{"dialer without TLS", config, DialOptions{}, "the node requires TLS"},
		{"node without TLS", nil, DialOptions{TLS: config}, "dialer uses TLS, but the node does not"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			errs := make(chan error, 1)
			listener := listen(t, &Acceptor{Local: testIdentity, TLS: testCase.nodeTLS}, func(_ *Conn, err error) { errs <- err })
			_, err := Dial(t.Context(), listener.Addr().String(), testCase.options)
			requireRefusal(t, err, testCase.expected)
			requireRefusal(t, receiveValue(t, errs), testCase.expected)
		})
	}
}

func TestDialEndsWithContextWhenNodeIsSilent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := Dial(ctx, listener.Addr().String(), DialOptions{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Dial = %v, expected context.DeadlineExceeded", err)
	}
}

// FuzzHandshake checks that whatever a node accepts satisfies what it relies on.
func FuzzHandshake(f *testing.F) {
	var valid bytes.Buffer
	require.NoError(f, writeHandshake(&valid, newPeerHello()))
	f.Add(valid.Bytes())
	f.Add([]byte(magic + "\xff\xff{}"))
	f.Add([]byte(magic + "\x00\x04null"))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var greeting hello
		if readHandshake(bytes.NewReader(stream), &greeting) != nil {
			return
		}
		version, err := greeting.negotiate(testIdentity)
		if err != nil {
			var refusal bytes.Buffer
			require.NoError(t, writeHandshake(&refusal, reply{Refusal: err.Error()}))
			require.NoError(t, readHandshake(&refusal, &reply{}))
			return
		}
		isMember := greeting.Source.ClusterID == testIdentity.ClusterID && greeting.DestinationID == testIdentity.NodeID
		isKnown := minWireVersion <= version && version <= maxWireVersion && 0 <= greeting.Class && greeting.Class < env.ClassCount
		if !isKnown || greeting.Kind != kindClient && !isMember {
			t.Fatalf("accepted %+v with version %d", greeting, version)
		}
	})
}

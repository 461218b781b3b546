// Package security creates and loads the certificates of mutual TLS, and decides
// what each caller may do.
//
// A certificate directory holds one identity: ca.crt (the trusted authorities),
// tls.crt and tls.key, and for a node optionally ca.crl (the revoked certificates).
// The role is the certificate's organizational unit.
//
// A restricted certificate also has Prefixes. The node that receives a request checks it
// against them without any state: package requests declares the keys and transaction IDs
// of each type, and an ID names its owner by an api.OwnerTag. Peers trust each other's checks.
//
// Everything here is safe for concurrent use.
package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	revocationFile   = "ca.crl"
	certificateFile  = "tls.crt"
	keyFile          = "tls.key"
)

// LoadConfig reads a certificate directory. The result serves both to dial and
// to accept, and verifies the other end in either case.
func LoadConfig(directory string) (*tls.Config, error) {
	config, _, err := loadDirectory(directory)
	return config, err
}

func loadDirectory(directory string) (*tls.Config, []*x509.Certificate, error) {
	certificate, err := loadKeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, nil, fmt.Errorf("load certificate from %s: %w", directory, err)
	}
	_, authorities, err := readCertificates(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, nil, fmt.Errorf("load certificate authority: %w", err)
	}
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Connections are long-lived, and each record costs a system call.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, authorities, nil
}

// NodeCredentials are the reloadable credentials of a node.
type NodeCredentials struct {
	directory, host string
	current         atomic.Pointer[loadedCredentials]

	mutex sync.Mutex
	// expiries holds the time at which each watched connection needs another check.
	expiries map[*watchedConnection]time.Time
}

// loadedCredentials is the immutable result of reading a node's certificate directory.
type loadedCredentials struct {
	config      *tls.Config
	expiry      time.Time
	authorities []*x509.Certificate
	revocations revocationIndex
}

// LoadNodeCredentials reads the certificate directory of the node that others
// reach at host.
func LoadNodeCredentials(directory, host string) (*NodeCredentials, error) {
	credentials := &NodeCredentials{directory: directory, host: host, expiries: map[*watchedConnection]time.Time{}}
	return credentials, credentials.Reload()
}

// Reload reads the directory again, and ends the watched connections that it no longer trusts.
// If other nodes would refuse its certificate, the previous credentials stay in use.
func (c *NodeCredentials) Reload() (err error) {
	loaded := &loadedCredentials{}
	if loaded.config, loaded.authorities, err = loadDirectory(c.directory); err != nil {
		return err
	}
	if loaded.revocations, err = loadRevocations(c.directory, loaded.authorities); err != nil {
		return err
	}
	if loaded.expiry, err = loaded.verifyNodeCertificate(c.host); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(c.directory, certificateFile), err)
	}
	loaded.config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := c.checkConnection(&state); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	// A client that outlasts a reload, to finish the gateway's calls, must be able to reconnect
	// after the previous certificate has expired or is revoked.
	loaded.config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.GetConfig().Certificates[0], nil
	}
	c.current.Store(loaded)
	c.endInvalidConnections(func(time.Time) bool { return true })
	return nil
}

func (c *NodeCredentials) checkConnection(state *tls.ConnectionState) error {
	_, err := c.current.Load().checkChains(state.VerifiedChains, time.Now())
	return err
}

// AuthorizeConnection is the function of that name, and also refuses a revoked certificate.
func (c *NodeCredentials) AuthorizeConnection(state *tls.ConnectionState, isPeer bool) error {
	return cmp.Or(c.checkConnection(state), AuthorizeConnection(state, isPeer))
}

// verifyNodeCertificate returns when the last chain from the certificate to a trusted
// authority expires.
func (l *loadedCredentials) verifyNodeCertificate(host string) (expiry time.Time, err error) {
	config := l.config
	certificate := config.Certificates[0]
	if role := Role(getOrganizationalUnit(certificate.Leaf)); role != RoleNode {
		return expiry, fmt.Errorf("certificate has role %q, expected %q", role, RoleNode)
	}
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return expiry, err
		}
		intermediates.AddCert(intermediate)
	}
	// A node both accepts and dials, and Verify requires only one of several usages.
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: host, Roots: config.RootCAs, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if chains, err = certificate.Leaf.Verify(options); err != nil {
			return expiry, err
		}
	}
	for _, chain := range chains {
		if err = l.checkChain(chain, time.Now()); err == nil && getChainExpiry(chain).After(expiry) {
			expiry = getChainExpiry(chain)
		}
	}
	if expiry.IsZero() {
		return expiry, err
	}
	return expiry, nil
}

// GetConfig returns the current configuration of a dialer, which must not be modified.
func (c *NodeCredentials) GetConfig() *tls.Config { return c.current.Load().config }

// GetExpiry returns when the current certificate, or an authority above it, expires.
func (c *NodeCredentials) GetExpiry() time.Time { return c.current.Load().expiry }

// GetRevokedCount returns the number of certificates in the current revocation lists.
func (c *NodeCredentials) GetRevokedCount() int { return len(c.current.Load().revocations) }

// NewListenerConfig returns a configuration that follows reloads. The listener must call AuthorizeConnection:
// in verify, or after the handshake if verify is nil, when it can tell the dialer the reason for a refusal.
func (c *NodeCredentials) NewListenerConfig(verify func(net.Conn, *tls.ConnectionState) error) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, conn := c.GetConfig().Clone(), hello.Conn
		if config.VerifyConnection = nil; verify != nil {
			config.VerifyConnection = func(state tls.ConnectionState) error { return verify(conn, &state) }
		}
		return config, nil
	}}
}

// RequireLoopback fails unless only this machine can reach address.
func RequireLoopback(address *net.TCPAddr) error {
	if !address.IP.IsLoopback() {
		return fmt.Errorf("%s is not a loopback address: pass --certs-dir to require TLS, or --insecure to serve anyone who can reach it", address)
	}
	return nil
}

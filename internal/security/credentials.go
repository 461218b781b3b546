// Package security creates and loads the certificates of mutual TLS, and decides
// what each role may do.
//
// A certificate directory holds one identity: ca.crt (the trusted authorities),
// tls.crt and tls.key. The role is the certificate's organizational unit.
// Everything here is safe for concurrent use.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	certificateFile  = "tls.crt"
	keyFile          = "tls.key"
)

// LoadConfig reads a certificate directory. The result serves both to dial and
// to accept, and verifies the other end in either case.
func LoadConfig(directory string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, fmt.Errorf("load certificate from %s: %w", directory, err)
	}
	authorityPath := filepath.Join(directory, authorityFile)
	encoded, _, err := readAuthorities(authorityPath)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      authorities,
		ClientCAs:    authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Connections are long-lived, and each record costs a system call.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// NodeCredentials are the reloadable credentials of a node.
type NodeCredentials struct {
	directory, host string
	config          atomic.Pointer[tls.Config]
	expiry          atomic.Pointer[time.Time]
}

// LoadNodeCredentials reads the certificate directory of the node that others
// reach at host.
func LoadNodeCredentials(directory, host string) (*NodeCredentials, error) {
	credentials := &NodeCredentials{directory: directory, host: host}
	return credentials, credentials.Reload()
}

// Reload reads the directory again, for use by new connections. If other nodes
// would refuse its certificate, the previous credentials stay in use.
func (c *NodeCredentials) Reload() error {
	config, err := LoadConfig(c.directory)
	if err != nil {
		return err
	}
	expiry, err := verifyNodeCertificate(config, c.host)
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(c.directory, certificateFile), err)
	}
	c.config.Store(config)
	c.expiry.Store(&expiry)
	return nil
}

// verifyNodeCertificate returns when the last chain from the certificate to a trusted
// authority expires.
func verifyNodeCertificate(config *tls.Config, host string) (expiry time.Time, err error) {
	certificate := config.Certificates[0]
	if role := getCertificateRole(certificate.Leaf); role != RoleNode {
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
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry, nil
}

// GetConfig returns the current configuration, which must not be modified.
func (c *NodeCredentials) GetConfig() *tls.Config { return c.config.Load() }

// GetExpiry returns when the current certificate, or an authority above it, expires.
func (c *NodeCredentials) GetExpiry() time.Time { return *c.expiry.Load() }

// NewListenerConfig returns a configuration that follows reloads.
func (c *NodeCredentials) NewListenerConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.GetConfig(), nil }}
}

// RequireLoopback fails unless only this machine can reach address.
func RequireLoopback(address *net.TCPAddr) error {
	if !address.IP.IsLoopback() {
		return fmt.Errorf("%s is not a loopback address: pass --certs-dir to require TLS, or --insecure to serve anyone who can reach it", address)
	}
	return nil
}

package security

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
)

const (
	// DefaultAuthorityLifetime and DefaultLifetime apply if Options.Lifetime is 0.
	DefaultAuthorityLifetime = 10 * DefaultLifetime
	DefaultLifetime          = 365 * 24 * time.Hour
	// backdating makes a new certificate valid on a machine whose clock is behind.
	backdating = time.Hour
)

// Options are the parameters of a new certificate.
type Options struct {
	// Directory receives the files, and is created if necessary.
	Directory string
	// Name is the common name, by default the role.
	Name     string
	Lifetime time.Duration
	// Prefixes, if not nil, restrict the certificate of an application or reader. They require Name.
	Prefixes *Prefixes
	// Overwrite allows existing files to be replaced.
	Overwrite bool
}

// CreateAuthority writes ca.crt and ca.key of a new certificate authority.
func CreateAuthority(options Options) error {
	template, err := options.newTemplate("HandoffDB CA "+rand.Text()[:8], DefaultAuthorityLifetime)
	if err != nil {
		return err
	}
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign|x509.KeyUsageCRLSign
	certificate, key, err := generateCertificate(template, nil, nil)
	if err != nil {
		return err
	}
	return options.writeFiles(file{authorityKeyFile, key, 0o600}, file{authorityFile, certificate, 0o644})
}

// CreateCertificate writes a certificate directory for role, signed by the
// authority in authorityDirectory. hosts are the DNS names and IP addresses of a
// node; other roles have none. The directory keeps the authorities that it trusts,
// because others still have their certificates while an authority is being replaced.
func CreateCertificate(authorityDirectory string, role Role, hosts []string, options Options) error {
	template, err := options.newTemplate(string(role), DefaultLifetime)
	if err != nil {
		return err
	}
	template.Subject.OrganizationalUnit = []string{string(role)}
	if options.Prefixes != nil {
		if err := validateRestriction(role, options.Name, options.Prefixes); err != nil {
			return err
		}
		template.Subject.OrganizationalUnit[0] = restrictedUnitPrefix + string(role)
		if template.URIs, err = options.Prefixes.encodeURIs(); err != nil {
			return err
		}
	}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		if err := addHosts(template, hosts); err != nil {
			return err
		}
	}
	authority, err := loadAuthority(authorityDirectory)
	if err != nil {
		return err
	}
	trusted, err := mergeAuthorities(filepath.Join(options.Directory, authorityFile), filepath.Join(authorityDirectory, authorityFile))
	if err != nil {
		return err
	}
	certificate, key, err := generateCertificate(template, authority.Leaf, authority.PrivateKey)
	if err != nil {
		return err
	}
	return options.writeFiles(file{keyFile, key, 0o600}, file{certificateFile, certificate, 0o644}, file{authorityFile, trusted, 0o644})
}

// loadAuthority returns the certificate and key with which the authority in directory signs.
func loadAuthority(directory string) (tls.Certificate, error) {
	path := filepath.Join(directory, authorityFile)
	authority, err := loadKeyPair(path, filepath.Join(directory, authorityKeyFile))
	if err != nil {
		return authority, fmt.Errorf("load certificate authority from %s: %w", directory, err)
	}
	if expiry := authority.Leaf.NotAfter; time.Now().After(expiry) {
		return authority, fmt.Errorf("certificate authority %s expired at %s, expected a valid one", path, expiry.Format(time.RFC3339))
	}
	return authority, nil
}

func addHosts(template *x509.Certificate, hosts []string) error {
	if len(hosts) == 0 {
		return errors.New("a node certificate requires at least one host")
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host == "" || strings.ContainsAny(host, ":/ ") {
			return fmt.Errorf("host is %q, expected a DNS name or an IP address without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return nil
}

func (o Options) newTemplate(name string, lifetime time.Duration) (*x509.Certificate, error) {
	if o.Lifetime < 0 {
		return nil, fmt.Errorf("lifetime is %v, expected a positive duration", o.Lifetime)
	}
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"HandoffDB"}, CommonName: cmp.Or(o.Name, name)},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(cmp.Or(o.Lifetime, lifetime)),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}, nil
}

// generateCertificate returns a certificate and its new key as PEM. With a nil
// issuer, the certificate is self-signed.
func generateCertificate(template, issuer *x509.Certificate, issuerKey crypto.PrivateKey) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer, issuerKey = template, privateKey
	}
	if certificate, err = x509.CreateCertificate(rand.Reader, template, issuer, privateKey.Public(), issuerKey); err != nil {
		return nil, nil, fmt.Errorf("sign certificate: %w", err)
	}
	if key, err = x509.MarshalPKCS8PrivateKey(privateKey); err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}

type file struct {
	name    string
	content []byte
	mode    os.FileMode
}

// writeFiles writes none of files if one exists, unless Overwrite is set.
func (o Options) writeFiles(files ...file) error {
	for _, f := range files {
		path := filepath.Join(o.Directory, f.name)
		if _, err := os.Lstat(path); err == nil && !o.Overwrite {
			return fmt.Errorf("%s exists: choose another directory, or pass --overwrite to replace it", path)
		}
	}
	if err := os.MkdirAll(o.Directory, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if err := atomicfile.Write(filepath.Join(o.Directory, f.name), f.content, f.mode); err != nil {
			return err
		}
	}
	return nil
}

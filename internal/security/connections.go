package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

var errUnverified = errors.New("connection has no verified certificate")

// watchedConnection is an established connection, which lasts only while a handshake would succeed.
type watchedConnection struct {
	// chains lead from the other end's certificate to an authority. One must remain valid.
	chains [][]*x509.Certificate
	end    func(cause error)
}

// WatchConnection returns an error if the certificate of state is no longer valid. Otherwise end is
// called once that has expired, is revoked or has lost its authority, unless ctx ends first.
func (c *NodeCredentials) WatchConnection(ctx context.Context, state *tls.ConnectionState, end func(cause error)) error {
	watched := &watchedConnection{state.VerifiedChains, end}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expiry, err := c.current.Load().checkChains(watched.chains, time.Now())
	if err != nil {
		return err
	}
	c.expiries[watched] = expiry
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.expiries, watched)
	})
	return nil
}

// EndExpiredConnections never returns. Certificates expire at whole seconds, so it checks at
// each. A timer for each connection would miss a step of the wall clock.
func (c *NodeCredentials) EndExpiredConnections() {
	for {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		c.endInvalidConnections(time.Now().After)
	}
}

// endInvalidConnections checks the connections for whose expiry needsCheck is true.
func (c *NodeCredentials) endInvalidConnections(needsCheck func(expiry time.Time) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, now := c.current.Load(), time.Now()
	for watched, expiry := range c.expiries {
		if !needsCheck(expiry) {
			continue
		}
		var err error
		if c.expiries[watched], err = current.checkChains(watched.chains, now); err != nil {
			delete(c.expiries, watched)
			go watched.end(err)
		}
	}
}

// checkChains returns a time until which a connection with chains stays valid.
func (l *loadedCredentials) checkChains(chains [][]*x509.Certificate, now time.Time) (expiry time.Time, err error) {
	if now.After(l.expiry) {
		return expiry, fmt.Errorf("the node's own certificate expired at %s", l.expiry.Format(time.RFC3339))
	}
	err = errUnverified
	for _, chain := range chains {
		if err = l.checkChain(chain, now); err == nil {
			return slices.MinFunc([]time.Time{l.expiry, getChainExpiry(chain)}, time.Time.Compare), nil
		}
	}
	return expiry, err
}

func (l *loadedCredentials) checkChain(chain []*x509.Certificate, now time.Time) error {
	if expiry := getChainExpiry(chain); now.After(expiry) {
		return fmt.Errorf("certificate expired at %s", expiry.Format(time.RFC3339))
	}
	if root := chain[len(chain)-1]; !slices.ContainsFunc(l.authorities, func(authority *x509.Certificate) bool {
		// A renewed authority has the same name and key.
		return bytes.Equal(authority.RawSubject, root.RawSubject) && bytes.Equal(authority.RawSubjectPublicKeyInfo, root.RawSubjectPublicKeyInfo)
	}) {
		return fmt.Errorf("certificate authority %q is no longer trusted", root.Subject.CommonName)
	}
	for index, certificate := range chain {
		if l.revocations.isRevoked(certificate, chain[min(index+1, len(chain)-1)]) {
			return fmt.Errorf("certificate %q with serial number %s is revoked", certificate.Subject.CommonName, FormatSerialNumber(certificate.SerialNumber))
		}
	}
	return nil
}

func getChainExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

package security

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
)

// restrictedUnitPrefix precedes the role in the organizational unit of a certificate with Prefixes.
// A node that does not know them thus refuses the certificate instead of ignoring them.
const restrictedUnitPrefix = "restricted-"

// Caller is the other end of a connection, with its rights. It is immutable, and the zero value has no rights.
type Caller struct {
	Role Role
	// Name and SerialNumber identify the certificate, and are empty without TLS.
	Name, SerialNumber string
	// OwnerTag is 0 unless the certificate is restricted.
	OwnerTag api.OwnerTag
	// PinOwnerID is a hash that identifies the certificate in its snapshots' pins. It is 0 only without TLS.
	PinOwnerID uint64
	// Boundaries holds, in ascending order, the keys at which the rights of a restricted certificate change.
	Boundaries [][]byte

	readableKeys, writableKeys keySet
}

// IsRestricted reports whether the caller may use only its prefixes and its own transactions.
func (c *Caller) IsRestricted() bool { return c.OwnerTag != 0 }

// GetCaller returns the other end of a connection, which has no role if AuthorizeConnection refuses it.
// A nil state is a node that runs without TLS, where everybody is an administrator.
func GetCaller(state *tls.ConnectionState) *Caller {
	caller, _ := parseCaller(state) // The caller has no rights after an error.
	return caller
}

// AuthorizeConnection decides whether a TLS connection may use a node's port.
func AuthorizeConnection(state *tls.ConnectionState, isPeer bool) error {
	caller, err := parseCaller(state)
	if err == nil && isPeer && caller.Role != RoleNode {
		return fmt.Errorf("peer certificate has role %q, expected %q", caller.Role, RoleNode)
	}
	return err
}

func parseCaller(state *tls.ConnectionState) (*Caller, error) {
	if state == nil {
		return &Caller{Role: RoleAdmin}, nil
	}
	if len(state.VerifiedChains) == 0 {
		return &Caller{}, errUnverified
	}
	certificate := state.VerifiedChains[0][0]
	caller := &Caller{Name: certificate.Subject.CommonName, SerialNumber: FormatSerialNumber(certificate.SerialNumber)}
	unit := getOrganizationalUnit(certificate)
	roleName, isRestricted := strings.CutPrefix(unit, restrictedUnitPrefix)
	role := Role(roleName)
	prefixes, err := decodePrefixes(certificate.URIs)
	switch {
	case err != nil:
		return caller, err
	case role != RoleNode && !slices.Contains(ClientRoles, role):
		return caller, fmt.Errorf("certificate has role %q, expected %q or one of %q", unit, RoleNode, ClientRoles)
	case isRestricted != (prefixes != nil):
		return caller, fmt.Errorf("certificate has role %q, expected %q before it if and only if the certificate has prefixes", unit, restrictedUnitPrefix)
	case isRestricted:
		if err := validateRestriction(role, caller.Name, prefixes); err != nil {
			return caller, err
		}
		caller.OwnerTag, caller.readableKeys, caller.writableKeys = api.NewOwnerTag(caller.Name), newKeySet(prefixes.Read), newKeySet(prefixes.Write)
		caller.Boundaries = listBoundaries(slices.Concat(caller.readableKeys, caller.writableKeys))
	}
	hash := sha256.Sum256(certificate.Raw)
	caller.Role, caller.PinOwnerID = role, max(binary.BigEndian.Uint64(hash[:]), 1)
	return caller, nil
}

func validateRestriction(role Role, name string, prefixes *Prefixes) error {
	switch {
	case role != RoleApplication && role != RoleReader:
		return fmt.Errorf("certificate with prefixes has role %q, expected %q or %q", role, RoleApplication, RoleReader)
	case role == RoleReader && len(prefixes.Write) > 0:
		return fmt.Errorf("certificate with write prefixes has role %q, expected %q", role, RoleApplication)
	case name == "":
		return errors.New("certificate with prefixes needs a common name (--name), which owns its transactions")
	}
	return nil
}

// getOrganizationalUnit returns "" unless the subject has exactly one.
func getOrganizationalUnit(certificate *x509.Certificate) string {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return units[0]
	}
	return ""
}

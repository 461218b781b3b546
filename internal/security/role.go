package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
)

// Role is what the holder of a certificate may do.
type Role string

const (
	// RoleNode may open peer connections, and send any request.
	RoleNode Role = "node"
	// RoleAdmin may send any request, and use the HTTP port.
	RoleAdmin Role = "admin"
	// RoleApplication may read and write rows.
	RoleApplication Role = "application"
	// RoleReader may read rows without locks, and see the cluster's status. A node of
	// format version 1 refuses its connections.
	RoleReader Role = "reader"
)

// ClientRoles are the roles of the certificates that are not a node's.
var ClientRoles = []Role{RoleApplication, RoleReader, RoleAdmin}

// GetRole returns the role of a connection's other end. A nil state is a node
// that runs without TLS, where everybody is an administrator.
func GetRole(state *tls.ConnectionState) Role {
	if state == nil {
		return RoleAdmin
	}
	if len(state.VerifiedChains) == 0 {
		return ""
	}
	return getCertificateRole(state.VerifiedChains[0][0])
}

func getCertificateRole(certificate *x509.Certificate) Role {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return Role(units[0])
	}
	return ""
}

// AuthorizeConnection decides whether a TLS connection may use a node's port.
func AuthorizeConnection(state *tls.ConnectionState, isPeer bool) error {
	switch role := GetRole(state); {
	case isPeer && role != RoleNode:
		return fmt.Errorf("peer certificate has role %q, expected %q", role, RoleNode)
	case role != RoleNode && !slices.Contains(ClientRoles, role):
		return fmt.Errorf("certificate has role %q, expected %q or one of %q", role, RoleNode, ClientRoles)
	}
	return nil
}

// AuthorizeRequest decides whether role may send request.
func AuthorizeRequest(role Role, request *api.Request) error {
	if role == RoleNode || role == RoleAdmin {
		return nil
	}
	switch access := requests.Describe(request).Access; {
	case role == RoleApplication && (access == requests.AccessWrite || access == requests.AccessRead):
	case role == RoleReader && (access == requests.AccessRead || access == requests.AccessInspect):
	case access == requests.AccessWrite:
		return fmt.Errorf("certificate has role %q, but writes, locks and aborts require %q", role, RoleApplication)
	case access == requests.AccessInspect:
		return fmt.Errorf("certificate has role %q, but this request requires %q or %q", role, RoleAdmin, RoleReader)
	default:
		return fmt.Errorf("certificate has role %q, but this request requires %q", role, RoleAdmin)
	}
	if request.PartitionId == api.MetadataPartitionID || slices.Contains(request.GetCommit().GetParticipants(), api.MetadataPartitionID) ||
		slices.Contains(request.GetFinish().GetOutcome().GetParticipants(), api.MetadataPartitionID) {
		return fmt.Errorf("certificate has role %q, but the metadata partition requires %q", role, RoleAdmin)
	}
	return nil
}

package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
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
)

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
	case role != RoleNode && role != RoleAdmin && role != RoleApplication:
		return fmt.Errorf("certificate has role %q, expected %q, %q or %q", role, RoleNode, RoleAdmin, RoleApplication)
	}
	return nil
}

// AuthorizeRequest decides whether role may send request. Applications are
// limited to a list of request types, so a new type is administrative by default.
func AuthorizeRequest(role Role, request *api.Request) error {
	if role == RoleNode || role == RoleAdmin {
		return nil
	}
	var participants []uint64
	switch body := request.Body.(type) {
	case *api.Request_Commit:
		participants = body.Commit.GetParticipants()
	case *api.Request_Finish:
		participants = body.Finish.GetOutcome().GetParticipants()
	case *api.Request_Statement, *api.Request_Status, *api.Request_Read, *api.Request_KeepAlive, *api.Request_Release,
		*api.Request_Pin, *api.Request_Unpin, *api.Request_Locate, *api.Request_GetRoutes, *api.Request_AcquirePermits:
	default:
		return fmt.Errorf("certificate has role %q, but this request requires %q", role, RoleAdmin)
	}
	if request.PartitionId == api.MetadataPartitionID || slices.Contains(participants, api.MetadataPartitionID) {
		return fmt.Errorf("certificate has role %q, but the metadata partition requires %q", role, RoleAdmin)
	}
	return nil
}

package security

import (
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
	// RoleReader may read rows without locks, and see the cluster's status.
	RoleReader Role = "reader"
)

// ClientRoles are the roles of the certificates that are not a node's.
var ClientRoles = []Role{RoleApplication, RoleReader, RoleAdmin}

// CanAdminister reports whether the role may send any request.
func (r Role) CanAdminister() bool { return r == RoleNode || r == RoleAdmin }

// AuthorizeRequest decides whether the caller may send request.
func (c *Caller) AuthorizeRequest(request *api.Request) error {
	if err := authorizeRole(c.Role, request); err != nil || !c.IsRestricted() {
		return err
	}
	return c.AuthorizeScope(func(visitor requests.ScopeVisitor) bool { return requests.VisitScope(request, visitor) })
}

func authorizeRole(role Role, request *api.Request) error {
	if role.CanAdminister() {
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
	isCatalogRead := request.GetGetFeeds() != nil || request.GetGetSnapshots() != nil
	if request.PartitionId == api.MetadataPartitionID && !isCatalogRead || slices.Contains(request.GetCommit().GetParticipants(), api.MetadataPartitionID) ||
		slices.Contains(request.GetFinish().GetOutcome().GetParticipants(), api.MetadataPartitionID) {
		return fmt.Errorf("certificate has role %q, but the metadata partition requires %q", role, RoleAdmin)
	}
	return nil
}

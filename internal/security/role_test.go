package security

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
)

// permittedRoles lists, for each type of request, the roles besides admin and node that may send it.
var permittedRoles = map[protoreflect.Name][]Role{
	"read": {RoleApplication, RoleReader}, "pin": {RoleApplication, RoleReader}, "unpin": {RoleApplication, RoleReader},
	"locate": {RoleApplication, RoleReader}, "get_routes": {RoleApplication, RoleReader},
	"acquire_permits": {RoleApplication, RoleReader}, "status": {RoleApplication, RoleReader},

	"statement": {RoleApplication}, "commit": {RoleApplication}, "finish": {RoleApplication},
	"keep_alive": {RoleApplication}, "release": {RoleApplication}, "cut": {RoleApplication},

	"get_node_status": {RoleReader}, "list_transactions": {RoleReader},

	"transfer_leader": nil, "split": nil, "move_replica": nil, "restore": nil, "drain": nil,
	"announce": nil, "find_split_key": nil, "leave": nil, "resume_partition": nil, "abandon_voters": nil,
	"list_incomplete": nil, "accept_loss": nil, "lock_recovery": nil, "resolve_absent": nil, "bootstrap": nil,
}

func TestEveryRequestTypeIsClassified(t *testing.T) {
	fields := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		require.Contains(t, permittedRoles, field.Name(), "add the new request type to permittedRoles")
		for _, role := range []Role{RoleApplication, RoleReader, "auditor", ""} {
			request := &api.Request{PartitionId: 1}
			request.ProtoReflect().Mutable(field)
			expected := slices.Contains(permittedRoles[field.Name()], role)
			if err := AuthorizeRequest(role, request); (err == nil) != expected {
				t.Errorf("role %q sends %s: error = %v, expected permission = %t", role, field.Name(), err, expected)
			}
			if request.PartitionId = api.MetadataPartitionID; AuthorizeRequest(role, request) == nil {
				t.Errorf("role %q may send %s to the metadata partition", role, field.Name())
			}
			require.NoError(t, AuthorizeRequest(RoleAdmin, request))
		}
	}
}

func TestReaderMaySetNoOptionOfStatus(t *testing.T) {
	for _, query := range []*api.Status{{Settle: true}, {OwnRecord: true}, {Conflict: true}, {Prepared: true}} {
		request := &api.Request{PartitionId: 1, Body: &api.Request_Status{Status: query}}
		require.Error(t, AuthorizeRequest(RoleReader, request), "%v", query)
		require.NoError(t, AuthorizeRequest(RoleApplication, request), "%v", query)
	}
}

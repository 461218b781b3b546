package security

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
)

// fieldUse says what a bytes field or a RangeRead of a request means to a restricted caller.
type fieldUse int

const (
	useKey fieldUse = iota
	useRange
	useRangeStart
	useTransactionID
	// useUnchecked selects no row and no transaction.
	useUnchecked
)

type fieldUses map[string]fieldUse

var (
	applications, readers  = []Role{RoleApplication}, []Role{RoleReader}
	applicationsAndReaders = []Role{RoleApplication, RoleReader}
	ownPrefixes            = [][]byte{[]byte("own/")}
)

// permissions has an entry for each type of request.
var permissions = map[protoreflect.Name]struct {
	// roles may send it, besides admin and node.
	roles []Role
	// fields is nil if no restricted caller may send it.
	fields fieldUses
}{
	"read":            {applicationsAndReaders, fieldUses{"read.keys": useKey, "read.range": useRange}},
	"pin":             {applicationsAndReaders, fieldUses{"pin_range": useRange}},
	"unpin":           {applicationsAndReaders, fieldUses{}},
	"locate":          {applicationsAndReaders, fieldUses{}},
	"get_routes":      {applicationsAndReaders, fieldUses{"get_routes.start": useUnchecked, "get_routes.end": useUnchecked}},
	"acquire_permits": {applicationsAndReaders, fieldUses{}},
	"status":          {applicationsAndReaders, fieldUses{"status.transaction_id": useTransactionID}},

	"statement": {applications, fieldUses{
		"statement.header.id": useTransactionID, "statement.mutations.key": useKey, "statement.mutations.value": useUnchecked,
		"statement.keys.key": useKey, "statement.range": useRange, "statement.header.permission_boundaries": useUnchecked,
	}},
	"commit": {applications, fieldUses{
		"commit.header.id": useTransactionID, "commit.mutations.key": useKey, "commit.mutations.value": useUnchecked,
		"commit.conditions.key": useKey, "commit.conditions.value": useUnchecked, "commit.header.permission_boundaries": useUnchecked,
	}},
	"finish": {applications, fieldUses{
		"finish.transaction_id": useTransactionID, "finish.outcome.key": useUnchecked,
		"finish.outcome.other_failed_keys": useUnchecked, "finish.outcome.passed_keys": useUnchecked,
	}},
	"keep_alive":  {applications, fieldUses{"keep_alive.transaction_ids": useTransactionID, "keep_alive.span": useUnchecked}},
	"renew_lease": {applications, fieldUses{}},
	"release":     {applications, fieldUses{"release.transaction_ids": useTransactionID, "release.fenced_ids": useTransactionID}},
	"cut":         {applications, nil},

	"read_changes": {applicationsAndReaders, fieldUses{
		"read_changes.queries.start": useRangeStart, "read_changes.queries.end": useKey, "read_changes.queries.position.transaction_id": useUnchecked,
		// It only raises the start of the query.
		"read_changes.queries.position.resume_key": useUnchecked,
	}},
	"get_feeds": {readers, nil}, "update_feed": {}, "sync_feeds": {}, "check_forks": {},
	"get_snapshots": {readers, nil}, "update_snapshot": {}, "sync_snapshots": {},
	"backup_task": {},

	"get_node_status": {readers, nil}, "list_transactions": {readers, nil},

	"transfer_leader": {}, "split": {}, "move_replica": {}, "restore": {}, "drain": {},
	"announce": {}, "find_split_key": {}, "get_digest": {}, "log_check": {}, "leave": {}, "resume_partition": {}, "abandon_voters": {},
	"list_incomplete": {}, "accept_loss": {}, "lock_recovery": {}, "resolve_absent": {}, "record_notice": {}, "bootstrap": {},
}

func newConnectionState(certificate *x509.Certificate) *tls.ConnectionState {
	return &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}}
}

func issueCaller(t *testing.T, role Role, prefixes *Prefixes) *Caller {
	options := Options{Directory: t.TempDir(), Name: "wallet", Prefixes: prefixes}
	require.NoError(t, CreateCertificate(createAuthority(t), role, []string{"db1.test"}, options))
	config, err := LoadConfig(options.Directory)
	require.NoError(t, err)
	return GetCaller(newConnectionState(config.Certificates[0].Leaf))
}

func newOwnedID(tag api.OwnerTag) []byte {
	id := tag.Mark(api.NewTransactionID(1, 1, 1))
	return id[:]
}

// listDataFields returns the paths of the bytes fields and RangeReads at and below field.
func listDataFields(field protoreflect.FieldDescriptor) (paths []string) {
	message := field.Message()
	if field.Kind() == protoreflect.BytesKind || message != nil && message.Name() == "RangeRead" {
		return []string{string(field.Name())}
	}
	for index := 0; message != nil && index < message.Fields().Len(); index++ {
		for _, path := range listDataFields(message.Fields().Get(index)) {
			paths = append(paths, string(field.Name())+"."+path)
		}
	}
	return paths
}

// fillField sets the field at path, or appends to it, a value that is the caller's own or foreign.
func fillField(message protoreflect.Message, path string, use fieldUse, isForeign bool) {
	name, rest, isNested := strings.Cut(path, ".")
	field := message.Descriptor().Fields().ByName(protoreflect.Name(name))
	key, owner := "own/key", "wallet"
	if isForeign {
		key, owner = "private/key", "payroll"
	}
	if use == useRangeStart {
		key = map[bool]string{false: "own/", true: "foreign/"}[isForeign]
	}
	value := protoreflect.ValueOfBytes([]byte(key))
	if use == useTransactionID {
		value = protoreflect.ValueOfBytes(newOwnedID(api.NewOwnerTag(owner)))
	}
	switch {
	case isNested && field.IsList():
		list := message.Mutable(field).List()
		if list.Len() == 0 {
			list.AppendMutable()
		}
		fillField(list.Get(0).Message(), rest, use, isForeign)
	case isNested:
		fillField(message.Mutable(field).Message(), rest, use, isForeign)
	case field.IsList():
		message.Mutable(field).List().Append(value)
	case field.Message() != nil:
		message.Set(field, protoreflect.ValueOfMessage((&api.RangeRead{Start: []byte("own/"), End: []byte(key)}).ProtoReflect()))
	default:
		message.Set(field, value)
	}
}

func TestEveryRequestTypeAgainstEveryRoleAndForeignPrefix(t *testing.T) {
	callers := []*Caller{
		issueCaller(t, RoleApplication, &Prefixes{Read: ownPrefixes, Write: ownPrefixes}), issueCaller(t, RoleReader, &Prefixes{Read: ownPrefixes}), {},
	}
	for _, role := range append([]Role{RoleNode, "auditor"}, ClientRoles...) {
		callers = append(callers, issueCaller(t, role, nil))
	}
	bodies := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range bodies.Len() {
		body := bodies.Get(index)
		require.Contains(t, permissions, body.Name(), "add the new request type to permissions")
		permission := permissions[body.Name()]
		if permission.fields != nil {
			require.Subset(t, slices.Collect(maps.Keys(permission.fields)), listDataFields(body), "declare the scope of the new field, and add it to permissions")
		}
		newRequest := func(partitionID uint64) *api.Request {
			request := &api.Request{PartitionId: partitionID}
			request.ProtoReflect().Mutable(body)
			for path, use := range permission.fields {
				fillField(request.ProtoReflect(), path, use, false)
			}
			return request
		}
		for _, caller := range callers {
			checkRequest := func(request *api.Request, expected bool) {
				if err := caller.AuthorizeRequest(request); (err == nil) != expected {
					t.Errorf("role %q (restricted: %t) sends %v: error = %v, expected permission = %t", caller.Role, caller.IsRestricted(), request, err, expected)
				}
			}
			isAdministrator := caller.Role == RoleAdmin || caller.Role == RoleNode
			isPermitted := isAdministrator || slices.Contains(permission.roles, caller.Role) && (!caller.IsRestricted() || permission.fields != nil)
			checkRequest(newRequest(1), isPermitted)
			checkRequest(newRequest(api.MetadataPartitionID), isAdministrator || isPermitted && (body.Name() == "get_feeds" || body.Name() == "get_snapshots"))
			for path, use := range permission.fields {
				request := newRequest(1)
				fillField(request.ProtoReflect(), path, use, true)
				checkRequest(request, isPermitted && (!caller.IsRestricted() || use == useUnchecked))
			}
		}
	}
}

func TestOperationsThatRevealRowsNeedReadPrefix(t *testing.T) {
	caller := issueCaller(t, RoleApplication, &Prefixes{Read: [][]byte{[]byte("read"), []byte("both")}, Write: [][]byte{[]byte("write"), []byte("both")}})
	header := &api.TransactionHeader{Id: newOwnedID(caller.OwnerTag)}
	keyByMutationKind := map[string]string{"PUT": "write", "DELETE": "write", "ADD": "both", "REQUIRE_ABSENT": "read", "REQUIRE_PRESENT": "read", "REQUIRE_EQUAL": "read"}
	for _, key := range []string{"read", "write", "both", "neither"} {
		checkRequest := func(request *api.Request, sufficientKey string) {
			require.Equal(t, key == sufficientKey || key == "both", caller.AuthorizeRequest(request) == nil, "%v", request)
		}
		for kind, name := range api.MutationKind_name {
			name = strings.TrimPrefix(name, "MUTATION_KIND_")
			require.Contains(t, keyByMutationKind, name, "declare the scope of the new kind")
			mutations := []*api.Mutation{{Key: []byte("both")}, {Kind: api.MutationKind(kind), Key: []byte(key)}}
			checkRequest(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: header, Mutations: mutations}}}, keyByMutationKind[name])
		}
		checkRequest(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: header, Conditions: []*api.Condition{{Key: []byte(key)}}}}}, "read")
		for isForUpdate, sufficientKey := range map[bool]string{false: "read", true: "both"} {
			keys := []*api.KeyRead{{Key: []byte(key), ForUpdate: isForUpdate}}
			checkRequest(&api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: header, Keys: keys}}}, sufficientKey)
		}
	}
}

func TestRestrictedCallerIsDeniedAbsentRangeAndUntaggedID(t *testing.T) {
	caller := issueCaller(t, RoleApplication, &Prefixes{Read: ownPrefixes})
	require.ErrorContains(t, caller.AuthorizeRequest(&api.Request{Body: &api.Request_Pin{Pin: &api.Pin{}}}), "no read prefix")
	for _, id := range [][]byte{nil, newOwnedID(0), append(newOwnedID(caller.OwnerTag), 0)} {
		require.ErrorContains(t, caller.AuthorizeRequest(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: id}}}), "does not own")
	}
}

func TestUnrestrictedAuthorizationDoesNotAllocate(t *testing.T) {
	caller := issueCaller(t, RoleApplication, nil)
	request := &api.Request{PartitionId: 1, Body: &api.Request_Commit{Commit: &api.Commit{Mutations: []*api.Mutation{{Key: []byte("a")}}}}}
	require.NoError(t, caller.AuthorizeRequest(request))
	require.Zero(t, testing.AllocsPerRun(100, func() { _ = caller.AuthorizeRequest(request) }))
}

func TestReaderMaySetNoOptionOfStatus(t *testing.T) {
	for _, query := range []*api.Status{{Settle: true}, {OwnRecord: true}, {Conflict: true}, {Prepared: true}} {
		request := &api.Request{PartitionId: 1, Body: &api.Request_Status{Status: query}}
		require.Error(t, authorizeRole(RoleReader, request), "%v", query)
		require.NoError(t, authorizeRole(RoleApplication, request), "%v", query)
	}
}

func BenchmarkAuthorizeCommit(b *testing.B) {
	keys := newKeySet(ownPrefixes)
	restricted := &Caller{Role: RoleApplication, OwnerTag: 1, readableKeys: keys, writableKeys: keys}
	add := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte("own/alice")}
	commit := &api.Commit{Header: &api.TransactionHeader{Id: newOwnedID(1)}, Participants: []uint64{1, 2}, Mutations: []*api.Mutation{add, add, add}}
	request := &api.Request{PartitionId: 1, Body: &api.Request_Commit{Commit: commit}}
	for name, caller := range map[string]*Caller{"unrestricted": {Role: RoleApplication}, "restricted": restricted} {
		require.NoError(b, caller.AuthorizeRequest(request))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = caller.AuthorizeRequest(request)
			}
		})
	}
}

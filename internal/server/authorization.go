package server

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/security/audit"
)

const (
	auditDirectory = "audit"
	// connectionRequest stands for the request in the audit record of a refused or closed connection.
	connectionRequest = "connection"
	// maxAuditedBodyBytes is the size above which an audit record omits a request's parameters.
	maxAuditedBodyBytes = 4 << 10
)

func (s *Server) startAuditLog() {
	s.audit = audit.NewLog(filepath.Join(s.config.DataDirectory, auditDirectory), func(record string, err error) {
		s.warn("audit record not written", "record", record, "error", err)
	})
}

// authorizeConnection decides on a TLS connection to any port.
func (s *Server) authorizeConnection(state *tls.ConnectionState, isPeer bool) error {
	switch err := s.credentials.AuthorizeConnection(state, isPeer); {
	case err != nil || !security.GetCaller(state).IsRestricted():
		return err
	case !s.isReady.Load():
		return s.getStartError()
	case !format.IsActive(format.OwnerTags, s.node.GetFormatVersion()):
		return fmt.Errorf("a certificate with key prefixes requires format version %d, but version %d is active", format.OwnerTags, s.node.GetFormatVersion())
	}
	return nil
}

// authorizeRequest returns nil if the session's caller may send request, and otherwise the refusal.
func (c *clientSession) authorizeRequest(request *api.Request) *api.Response {
	if err := c.caller.AuthorizeRequest(request); err != nil {
		c.LeaveLoop()
		name, _ := getRequestBody(request)
		c.server.audit.RecordDenial(c.caller, c.limited.RemoteAddr().String(), name, err)
		c.denials.RecordDenial()
		c.denials.PauseReader()
		refusal := api.NewErrorResponse(api.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%v", err)
		refusal.OwnerTag = uint32(c.caller.OwnerTag)
		return refusal
	}
	if header := request.GetStatement().GetHeader(); header != nil && c.caller.IsRestricted() {
		header.PermissionBoundaries = c.caller.Boundaries
	}
	if request.GetPin() != nil && (c.caller.Role != security.RoleNode || request.PinOwnerId == 0) {
		request.PinOwnerId = c.caller.PinOwnerID
	}
	if c.caller.Role.CanAdminister() && isAudited(request) && !c.isRepeatedCatalog(request) {
		c.LeaveLoop()
		name, body := getRequestBody(request)
		if task := request.GetBackupTask(); task != nil {
			body = omitKeys(task)
		}
		var parameters json.RawMessage
		if body != nil && request.SizeVT() <= maxAuditedBodyBytes {
			parameters, _ = protojson.MarshalOptions{UseProtoNames: true}.Marshal(body) // Invalid UTF-8 omits them too.
		}
		c.server.audit.RecordRequest(c.caller, c.limited.RemoteAddr().String(), name, "partition_id", request.PartitionId, "parameters", parameters)
	}
	return nil
}

// isRepeatedCatalog reports whether request brings the connection's last catalog to a further partition.
// One record for each partition would rotate the others out of the audit log.
func (c *clientSession) isRepeatedCatalog(request *api.Request) bool {
	if request.GetSyncFeeds() == nil && request.GetSyncSnapshots() == nil {
		return false
	}
	previous := c.auditedCatalogHash
	c.auditedCatalogHash = sha256.Sum256(api.MustMarshal(&api.Request{Body: request.Body}))
	return c.auditedCatalogHash == previous
}

// omitIncompleteIDs keeps a caller from releasing the ordinary pins on which a creation relies, which have its ID.
func omitIncompleteIDs(catalog *api.SnapshotCatalog) *api.SnapshotCatalog {
	catalog = proto.CloneOf(catalog)
	for _, snapshot := range catalog.Snapshots {
		if !snapshot.IsActive {
			snapshot.Id = 0
		}
	}
	return catalog
}

func omitKeys(task *api.BackupTask) *api.BackupTask {
	if task = proto.CloneOf(task); task.Spec.GetLocation() != nil {
		task.Spec.Location.SecretKey, task.Spec.Location.PublicKey = "", ""
	}
	return task
}

// isAudited reports whether request is administrative. Of a restore, only the fence and the lift
// are: the steps between them hold rows, and their number grows with the backup. Nor are the
// polls of a backup task or a replica check, or the progress of the archive.
func isAudited(request *api.Request) bool {
	if request.GetGetDigest() != nil || request.GetCheckForks() != nil && len(request.GetCheckForks().CheckedIds) == 0 {
		return false
	}
	if task := request.GetBackupTask(); task != nil {
		return task.Spec != nil
	}
	if mutations := request.GetCommit().GetMutations(); request.PartitionId == api.MetadataPartitionID && len(mutations) == 1 {
		return !bytes.HasPrefix(mutations[0].Key, []byte(admin.ArchiveProgressKey))
	}
	if requests.Describe(request).Access == requests.AccessAdminister {
		return request.GetRestore().GetWrites() == nil && request.GetRestore().GetRead() == nil
	}
	statement := request.GetStatement()
	return request.PartitionId == api.MetadataPartitionID && (len(statement.GetMutations())+len(request.GetCommit().GetMutations()) > 0 || statement.GetRange().GetDelete())
}

// getRequestBody returns the field name and the message of the body, which is nil if it is unknown.
func getRequestBody(request *api.Request) (name string, body proto.Message) {
	reflected := request.ProtoReflect()
	field := reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body"))
	if field == nil {
		return "unknown", nil
	}
	return string(field.Name()), reflected.Get(field).Message().Interface()
}

// requireRole also denies every restricted certificate, since the HTTP port reports on all keys.
func (s *Server) requireRole(next http.Handler, roles ...security.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var err error
		caller := security.GetCaller(request.TLS)
		switch {
		case !slices.Contains(roles, caller.Role):
			err = fmt.Errorf("certificate has role %q, expected one of %q", caller.Role, roles)
		case caller.IsRestricted():
			err = fmt.Errorf("certificate %q has key prefixes, but the HTTP port requires one without", caller.Name)
		default:
			next.ServeHTTP(writer, request)
			return
		}
		s.audit.RecordDenial(caller, request.RemoteAddr, describeHTTPRequest(request), err)
		http.Error(writer, err.Error(), http.StatusForbidden)
	})
}

func (s *Server) auditHTTPRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.audit.RecordRequest(security.GetCaller(request.TLS), request.RemoteAddr, describeHTTPRequest(request))
		next.ServeHTTP(writer, request)
	})
}

func describeHTTPRequest(request *http.Request) string {
	return fmt.Sprintf("%.16s %.100s", request.Method, request.URL.Path)
}

package gateway

import (
	healthapi "google.golang.org/grpc/health/grpc_health_v1"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
)

// visitCallScope is requests.VisitScope for the request of a call. It omits a malformed token or
// ID, which names no transaction and which the call refuses as invalid.
func visitCallScope(request any, visitor requests.ScopeVisitor) bool {
	switch request := request.(type) {
	case *gatewayapi.ExecuteRequest:
		visitToken(request.Token, visitor)
		for _, write := range request.Writes {
			visitor.VisitKey(requests.KeyWrite, write.Key)
		}
		for _, read := range request.Reads {
			visitor.VisitKey(requests.GetReadAccess(read.ForUpdate), read.Key)
		}
		if scan := request.Scan; scan != nil {
			visitor.VisitRange(requests.GetReadAccess(request.DeleteScanned), scan.Start, scan.End)
		}
	case *gatewayapi.CommitRequest:
		visitToken(request.Token, visitor)
		for _, operation := range request.Operations {
			visitor.VisitKey(getOperationAccess(operation.Kind), operation.Key)
		}
	case *gatewayapi.RollbackRequest:
		visitToken(request.Token, visitor)
	case *gatewayapi.GetStatusRequest:
		if id, err := client.ParseTransactionID(request.TransactionId); err == nil {
			visitor.VisitTransaction(id[:])
		}
	case *gatewayapi.GetRequest:
		visitor.VisitKey(requests.KeyRead, request.Key)
	case *gatewayapi.ScanRequest:
		visitor.VisitRange(requests.KeyRead, request.Range.GetStart(), request.Range.GetEnd())
	case *gatewayapi.ReadFeedRequest:
		visitor.VisitRange(requests.KeyRead, request.Start, request.End)
	case *gatewayapi.OpenSnapshotRequest:
		visitor.VisitRange(requests.KeyRead, request.Start, request.End)
	case *gatewayapi.ReadSnapshotRequest:
		if bounds := request.GetRange(); bounds != nil {
			visitor.VisitRange(requests.KeyRead, bounds.Start, bounds.End)
		} else {
			visitor.VisitKey(requests.KeyRead, request.GetKey())
		}
	case *gatewayapi.BeginRequest, *gatewayapi.CloseSnapshotRequest, *healthapi.HealthCheckRequest, *healthapi.HealthListRequest:
	default:
		return false
	}
	return true
}

func visitToken(token client.Token, visitor requests.ScopeVisitor) {
	if id, err := token.GetTransactionID(); err == nil {
		visitor.VisitTransaction(id[:])
	}
}

func getOperationAccess(kind gatewayapi.Operation_Kind) requests.KeyAccess {
	switch kind {
	case gatewayapi.Operation_PUT, gatewayapi.Operation_DELETE:
		return requests.KeyWrite
	case gatewayapi.Operation_REQUIRE_ABSENT, gatewayapi.Operation_REQUIRE_PRESENT, gatewayapi.Operation_REQUIRE_EQUAL:
		return requests.KeyRead
	default:
		return requests.KeyRead | requests.KeyWrite
	}
}

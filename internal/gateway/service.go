package gateway

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

// defaultTimeout frees the locks of a vanished caller as soon as idle expiry frees
// those of a vanished Go client.
const defaultTimeout = api.IdleTimeout

var statuses = map[client.Status]gatewayapi.Status{
	client.StatusCommitted: gatewayapi.Status_STATUS_COMMITTED,
	client.StatusAborted:   gatewayapi.Status_STATUS_ABORTED,
	client.StatusExpired:   gatewayapi.Status_STATUS_EXPIRED,
	client.StatusUndecided: gatewayapi.Status_STATUS_UNDECIDED,
	client.StatusPrepared:  gatewayapi.Status_STATUS_UNDECIDED,
}

type service struct {
	gatewayapi.UnimplementedGatewayServer
	getClient func(context.Context) (*client.Client, error)
	// getRoute is Config.GetRoute.
	getRoute func(partitionID uint64) *api.Route
}

// NewService returns the gateway's calls on the client that getClient returns. Their
// errors are the client's, or have a gRPC status already.
func NewService(getClient func(context.Context) (*client.Client, error)) gatewayapi.GatewayServer {
	return &service{getClient: getClient}
}

// acceptRequest returns the client for a request that has only known fields.
func (s *service) acceptRequest(ctx context.Context, request proto.Message) (*client.Client, error) {
	if err := checkRequest(ctx, request); err != nil {
		return nil, err
	}
	return s.getClient(ctx)
}

// acceptToken returns the client, and the token of the transaction that the call names. An invalid
// derivation aborts that transaction.
func (s *service) acceptToken(ctx context.Context, token client.Token) (*client.Client, client.Token, error) {
	database, err := s.getClient(ctx)
	derivation := getDerivation(ctx)
	if err != nil || derivation == nil {
		return database, token, err
	}
	startOffset := time.Duration(derivation.StartOffsetNs)
	derived, refusal := token.Derive(startOffset, time.Duration(derivation.AgeNs))
	if refusal == nil {
		return database, derived, nil
	}
	// The token of a statement names its own transaction. That of Begin names one only with a valid offset.
	if _, err := token.Derive(0, 0); err == nil {
		if token, err = token.Derive(startOffset, 0); err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, database.RefuseDetached(ctx, token, refusal)
}

func (s *service) Begin(ctx context.Context, request *gatewayapi.BeginRequest) (*gatewayapi.BeginResponse, error) {
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	timeout := client.WithTimeout(cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, defaultTimeout))
	id, token, err := database.BeginDetached(router.WithRouteSource(ctx, s.getRoute), request.Key, request.PreviousToken, timeout)
	if err != nil {
		return nil, err
	}
	home, err := token.GetHomeSpan()
	if err != nil {
		return nil, err
	}
	return &gatewayapi.BeginResponse{TransactionId: id.String(), Token: token, Partition: &gatewayapi.Partition{
		Id: home.Id, Start: home.Start, End: home.End, RangeGeneration: home.RangeGeneration, LeaderNodeId: database.GetCachedRoute(home.Id).LeaderId,
	}}, nil
}

func (s *service) Execute(ctx context.Context, request *gatewayapi.ExecuteRequest) (*gatewayapi.ExecuteResponse, error) {
	database, token, err := s.acceptToken(ctx, request.Token)
	if err != nil {
		return nil, err
	}
	statement, err := convertStatement(request)
	if err = cmp.Or(checkRequest(ctx, request), err); err != nil {
		return nil, database.RefuseDetached(ctx, token, err)
	}
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		ctx = platform.WithCaller(ctx, caller.Addr.String())
	}
	result, token, err := database.ExecuteDetached(ctx, token, statement)
	if err != nil {
		return nil, err
	}
	response := &gatewayapi.ExecuteResponse{Token: token, Rows: convertRows(result.Rows), ResumeKey: result.ResumeKey}
	for _, value := range result.Values {
		response.Values = append(response.Values, &gatewayapi.Value{Found: value.Found, Value: value.Value})
	}
	return response, nil
}

func convertRows(rows []*api.Row) (converted []*gatewayapi.Row) {
	for _, row := range rows {
		converted = append(converted, &gatewayapi.Row{Key: row.Key, Value: row.Value})
	}
	return converted
}

func (s *service) Commit(ctx context.Context, request *gatewayapi.CommitRequest) (*gatewayapi.CommitResponse, error) {
	database, token, err := s.acceptToken(ctx, request.Token)
	if err != nil {
		return nil, err
	}
	operations, err := ConvertOperations(request.Operations)
	if err = cmp.Or(checkRequest(ctx, request), err); err != nil {
		return nil, database.RefuseDetached(ctx, token, err)
	}
	timestamp, err := database.CommitDetachedWithTimestamp(ctx, token, operations...)
	return &gatewayapi.CommitResponse{Timestamp: timestamp}, err
}

func (s *service) Rollback(ctx context.Context, request *gatewayapi.RollbackRequest) (*gatewayapi.RollbackResponse, error) {
	database, token, err := s.acceptToken(ctx, request.Token)
	if err = cmp.Or(checkRequest(ctx, request), err); err != nil {
		return nil, err
	}
	outcome, err := database.RollbackDetached(ctx, token)
	return &gatewayapi.RollbackResponse{Status: statuses[outcome]}, err
}

func (s *service) GetStatus(ctx context.Context, request *gatewayapi.GetStatusRequest) (*gatewayapi.GetStatusResponse, error) {
	id, err := client.ParseTransactionID(request.TransactionId)
	if err != nil {
		return nil, err
	}
	if id.HomePartitionID() == api.MetadataPartitionID {
		return nil, status.Errorf(codes.PermissionDenied, "transaction %s belongs to the metadata partition", id)
	}
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	query := database.GetStatusWithTimestamp
	if request.Inspect {
		query = database.InspectWithTimestamp
	}
	outcome, timestamp, err := query(ctx, id)
	return &gatewayapi.GetStatusResponse{Status: statuses[outcome], Timestamp: timestamp}, err
}

func (s *service) Get(ctx context.Context, request *gatewayapi.GetRequest) (*gatewayapi.GetResponse, error) {
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	value, found, err := database.Get(ctx, request.Key)
	return &gatewayapi.GetResponse{Found: found, Value: value}, err
}

// Scan ends a message at the size of a page, which fits gRPC's default limit of 4 MB.
func (s *service) Scan(request *gatewayapi.ScanRequest, stream grpc.ServerStreamingServer[gatewayapi.ScanResponse]) error {
	if err := authorizeStreamRequest(stream.Context(), request); err != nil {
		return err
	}
	database, err := s.acceptRequest(stream.Context(), request)
	if err != nil {
		return err
	}
	var (
		page      = &gatewayapi.ScanResponse{}
		pageBytes int
	)
	scan := database.ScanWithLimit
	if request.Range.GetReverse() {
		scan = database.ScanReverse
	}
	for row, err := range scan(stream.Context(), request.Range.GetStart(), request.Range.GetEnd(), uint64(request.Range.GetLimit())) {
		if err != nil {
			return err
		}
		page.Rows = append(page.Rows, &gatewayapi.Row{Key: row.Key, Value: row.Value})
		if pageBytes += len(row.Key) + len(row.Value); pageBytes >= api.MaxPageBytes || len(page.Rows) == api.MaxPageRows {
			if err := stream.Send(page); err != nil {
				return err
			}
			page, pageBytes = &gatewayapi.ScanResponse{}, 0
		}
	}
	if len(page.Rows) == 0 {
		return nil
	}
	return stream.Send(page)
}

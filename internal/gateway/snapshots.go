package gateway

import (
	"cmp"
	"context"
	"time"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

func (s *service) OpenSnapshot(ctx context.Context, request *gatewayapi.OpenSnapshotRequest) (*gatewayapi.OpenSnapshotResponse, error) {
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &gatewayapi.OpenSnapshotResponse{}
	if request.Name != "" {
		response.SnapshotToken, response.Timestamp, err = database.OpenDetachedNamedSnapshot(ctx, request.Name, request.Start, request.End)
	} else {
		timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, client.DefaultTransactionTimeout)
		response.SnapshotToken, response.Timestamp, err = database.OpenDetachedSnapshot(ctx, request.Start, request.End, timeout)
	}
	return response, err
}

func (s *service) ReadSnapshot(ctx context.Context, request *gatewayapi.ReadSnapshotRequest) (*gatewayapi.ReadSnapshotResponse, error) {
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	if bounds := request.GetRange(); bounds != nil {
		result, err := database.ScanDetachedSnapshot(ctx, request.SnapshotToken, convertRange(bounds))
		return &gatewayapi.ReadSnapshotResponse{Rows: convertRows(result.GetRows()), ResumeKey: result.GetResumeKey()}, err
	}
	value, found, err := database.GetFromDetachedSnapshot(ctx, request.SnapshotToken, request.GetKey())
	if !found {
		return &gatewayapi.ReadSnapshotResponse{}, err
	}
	return &gatewayapi.ReadSnapshotResponse{Rows: []*gatewayapi.Row{{Key: request.GetKey(), Value: value}}}, nil
}

func (s *service) CloseSnapshot(ctx context.Context, request *gatewayapi.CloseSnapshotRequest) (*gatewayapi.CloseSnapshotResponse, error) {
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	return &gatewayapi.CloseSnapshotResponse{}, database.CloseDetachedSnapshot(ctx, request.SnapshotToken)
}

package gateway

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

const (
	// maxFeedStreamCount and feedBufferBytes bound the memory of a gateway's feed readers.
	maxFeedStreamCount = 16
	feedBufferBytes    = 8 << 20
	// feedMessageBytes ends a message after the event that reaches it, which keeps it within gRPC's default limit.
	feedMessageBytes = api.MaxPageBytes / 4
)

var changeKinds = map[client.ChangeKind]gatewayapi.Change_Kind{
	client.ChangePut: gatewayapi.Change_PUT, client.ChangeDelete: gatewayapi.Change_DELETE, client.ChangeAdd: gatewayapi.Change_ADD,
}

// ReadFeed ends when the gateway stops, since a graceful stop would wait for it.
func (s *streamService) ReadFeed(request *gatewayapi.ReadFeedRequest, stream grpc.ServerStreamingServer[gatewayapi.ReadFeedResponse]) error {
	if err := authorizeStreamRequest(stream.Context(), request); err != nil {
		return err
	}
	defer s.feedStreamCount.Add(-1)
	if s.feedStreamCount.Add(1) > maxFeedStreamCount {
		return status.Errorf(codes.Unavailable, "the gateway has %d feed readers, which is its limit", maxFeedStreamCount)
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.accepting, cancel)()
	err := s.sendFeed(ctx, request, stream.Send)
	if err != nil && s.accepting.Err() != nil {
		return status.Error(codes.Unavailable, "the gateway is stopping")
	}
	return err
}

func (s *service) sendFeed(ctx context.Context, request *gatewayapi.ReadFeedRequest, send func(*gatewayapi.ReadFeedResponse) error) error {
	database, err := s.acceptRequest(ctx, request)
	if err != nil {
		return err
	}
	options := client.FeedOptions{
		Start: request.Start, End: request.End, Cursor: request.Cursor, HasInitialScan: request.InitialScan, Until: request.Until, BufferBytes: feedBufferBytes,
	}
	response, byteCount := &gatewayapi.ReadFeedResponse{}, 0
	for event, err := range database.ReadFeed(ctx, request.Name, options) {
		if err != nil {
			return err
		}
		if event.Kind == client.FeedResolved {
			response.Cursor, response.ResolvedTimestamp = event.Cursor, event.Timestamp
		} else {
			converted := convertFeedEvent(event)
			response.Events, byteCount = append(response.Events, converted), byteCount+converted.SizeVT()
		}
		if response.Cursor != "" || byteCount >= feedMessageBytes {
			if err := send(response); err != nil {
				return err
			}
			response, byteCount = &gatewayapi.ReadFeedResponse{}, 0
		}
	}
	return nil
}

func convertFeedEvent(event client.FeedEvent) *gatewayapi.FeedEvent {
	converted := &gatewayapi.FeedEvent{Timestamp: event.Timestamp, Partial: event.IsPartial}
	if event.Kind == client.FeedTransaction {
		converted.TransactionId = event.TransactionID.String()
	}
	for _, change := range event.Changes {
		converted.Changes = append(converted.Changes, &gatewayapi.Change{Kind: changeKinds[change.Kind], Key: change.Key, Value: change.Value, Delta: change.Delta})
	}
	return converted
}

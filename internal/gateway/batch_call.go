package gateway

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// derivableMethods apply Call.derivation to their token.
var derivableMethods = []string{"Execute", "Commit", "Rollback"}

// streamService adds Batch and ReadFeed to service. It passes each batched call to the handler and the interceptor
// that gRPC uses for a unary call, so no limit, quota or authorization is implemented here.
type streamService struct {
	*service
	config      Config
	methods     map[string]unaryMethod
	interceptor grpc.UnaryServerInterceptor
	workers     workerPool
	// accepting ends when the gateway begins to stop.
	accepting       context.Context
	feedStreamCount atomic.Int64
}

type unaryMethod struct {
	fullName string
	handle   grpc.MethodHandler
}

func newStreamService(accepting context.Context, config Config, methods []grpc.MethodDesc) *streamService {
	s := &streamService{
		service: &service{getClient: config.getClientOfCall, getRoute: config.GetRoute},
		config:  config, methods: map[string]unaryMethod{}, interceptor: config.newUnaryInterceptor(), accepting: accepting,
		workers: workerPool{ctx: accepting, tasks: make(chan func())},
	}
	for _, method := range methods {
		s.methods[method.MethodName] = unaryMethod{"/" + gatewayapi.Gateway_ServiceDesc.ServiceName + "/" + method.MethodName, method.Handler}
	}
	return s
}

// batchedCall is the grpc.ServerTransportStream of one call of a Batch stream.
type batchedCall struct {
	method     unaryMethod
	derivation *gatewayapi.Derivation
	result     gatewayapi.Result
	// reservation is set if result is large, and must be released once it is transmitted.
	reservation *meteredResponse
}

func (c *batchedCall) Method() string               { return c.method.fullName }
func (c *batchedCall) SetHeader(metadata.MD) error  { return nil }
func (c *batchedCall) SendHeader(metadata.MD) error { return nil }

func (c *batchedCall) SetTrailer(trailer metadata.MD) error {
	if c.result.Trailers == nil {
		c.result.Trailers = map[string][]byte{}
	}
	for name, values := range trailer {
		c.result.Trailers[name] = []byte(values[0])
	}
	return nil
}

// getBatchedCall returns nil unless ctx belongs to a call of a Batch stream.
func getBatchedCall(ctx context.Context) *batchedCall {
	call, _ := grpc.ServerTransportStreamFromContext(ctx).(*batchedCall)
	return call
}

func getDerivation(ctx context.Context) *gatewayapi.Derivation {
	if call := getBatchedCall(ctx); call != nil {
		return call.derivation
	}
	return nil
}

// executeCall returns the completed call.
func (s *streamService) executeCall(ctx context.Context, request *gatewayapi.Call) *batchedCall {
	call := &batchedCall{method: s.methods[request.Method], derivation: request.Derivation}
	call.result.Id = request.Id
	ctx = grpc.NewContextWithServerTransportStream(ctx, call)
	if err := s.invokeMethod(ctx, call, request); err != nil {
		failure := status.Convert(err)
		call.result.Code, call.result.Message = uint32(failure.Code()), strings.ToValidUTF8(failure.Message(), "")
	} else if request.PartitionId != 0 {
		s.reportRoute(ctx, request.PartitionId, &call.result)
	}
	return call
}

func (s *streamService) invokeMethod(ctx context.Context, call *batchedCall, request *gatewayapi.Call) error {
	if call.method.handle == nil {
		return status.Errorf(codes.Unimplemented, "call has method %.64q, expected a unary method such as \"Commit\"", request.Method)
	}
	if call.derivation != nil && !slices.Contains(derivableMethods, request.Method) {
		return status.Errorf(codes.InvalidArgument, "call of %s has a derivation, expected one only for %v", request.Method, derivableMethods)
	}
	untyped, err := call.method.handle(s, ctx, func(target any) error {
		*target.(*encodedRequest) = request.Request
		return nil
	}, s.interceptor)
	if err != nil {
		return err
	}
	response := untyped.(*meteredResponse)
	call.result.Response, err = api.AppendMessage(nil, response.message)
	if response.message = nil; response.share != nil {
		call.reservation = response
	}
	return err
}

func (s *streamService) reportRoute(ctx context.Context, partitionID uint64, result *gatewayapi.Result) {
	if database, err := s.config.GetClient(ctx); err == nil {
		route := database.GetCachedRoute(partitionID)
		result.RangeGeneration, result.LeaderNodeId = route.Partition.GetRangeGeneration(), route.LeaderId
	}
}

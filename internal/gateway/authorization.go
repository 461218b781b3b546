package gateway

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	reflectionapi "google.golang.org/grpc/reflection/grpc_reflection_v1"
	alphareflectionapi "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/security"
)

func (c Config) authorizeUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	caller := getCaller(ctx)
	if err := cmp.Or(authorizeCall(caller.Role, info.FullMethod, request), authorizeScope(caller, request)); err != nil {
		return nil, c.denyCall(ctx, info.FullMethod, err)
	}
	if caller.IsRestricted() {
		ctx = platform.WithPermissionBoundaries(ctx, caller.Boundaries)
	}
	response, err := handler(platform.WithPinOwnerID(ctx, caller.PinOwnerID), request)
	if begun, isBegin := response.(*gatewayapi.BeginResponse); isBegin && err == nil && caller.IsRestricted() {
		var id client.TransactionID
		id, begun.Token, err = client.Token(begun.Token).AssignOwner(caller.OwnerTag)
		begun.TransactionId = id.String()
	}
	return response, err
}

func (c Config) authorizeStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	ctx := stream.Context()
	caller := getCaller(ctx)
	if err := authorizeCall(caller.Role, info.FullMethod, nil); err != nil {
		return c.denyCall(ctx, info.FullMethod, err)
	}
	ctx = platform.WithPinOwnerID(ctx, caller.PinOwnerID)
	if caller.IsRestricted() {
		ctx = context.WithValue(platform.WithPermissionBoundaries(ctx, caller.Boundaries), requestAuthorizerKey{}, func(request any) error {
			if err := authorizeScope(caller, request); err != nil {
				return c.denyCall(stream.Context(), info.FullMethod, err)
			}
			return nil
		})
	}
	return handler(service, authorizedStream{stream, ctx})
}

type requestAuthorizerKey struct{}

// authorizedStream carries the caller's pin owner ID and the check of authorizeStreamRequest in its context.
type authorizedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s authorizedStream) Context() context.Context { return s.ctx }

// authorizeStreamRequest must be called by a stream's handler for each request that names keys.
// An interceptor sees that request only before it is decoded.
func authorizeStreamRequest(ctx context.Context, request any) error {
	if authorize, isRestricted := ctx.Value(requestAuthorizerKey{}).(func(any) error); isRestricted {
		return authorize(request)
	}
	return nil
}

func authorizeScope(caller *security.Caller, request any) error {
	if !caller.IsRestricted() {
		return nil
	}
	return caller.AuthorizeScope(func(visitor requests.ScopeVisitor) bool { return visitCallScope(request, visitor) })
}

func (c Config) denyCall(ctx context.Context, method string, reason error) error {
	c.RecordDenial(getCaller(ctx), getConnection(ctx).RemoteAddr().String(), method, reason)
	getConnection(ctx).denials.RecordDenial()
	return status.Error(codes.PermissionDenied, reason.Error())
}

// getCaller requires a call that has arrived over TLS. It parses the certificate once per connection.
func getCaller(ctx context.Context) *security.Caller {
	cached := &getConnection(ctx).caller
	if cached.Load() == nil {
		remote, _ := peer.FromContext(ctx)
		state := remote.AuthInfo.(credentials.TLSInfo).State
		cached.Store(security.GetCaller(&state))
	}
	return cached.Load()
}

// authorizeCall limits a reader to a list of methods, so a new method is denied to it
// by default. request is nil for a stream.
func authorizeCall(role security.Role, method string, request any) error {
	switch role {
	case security.RoleApplication, security.RoleAdmin, security.RoleNode:
		return nil
	case security.RoleReader:
		if isReadOnlyCall(method, request) {
			return nil
		}
	}
	return fmt.Errorf("certificate has role %q, but this call of %s requires %q", role, method, security.RoleApplication)
}

func isReadOnlyCall(method string, request any) bool {
	switch method {
	case gatewayapi.Gateway_Get_FullMethodName, gatewayapi.Gateway_Scan_FullMethodName,
		gatewayapi.Gateway_OpenSnapshot_FullMethodName, gatewayapi.Gateway_ReadSnapshot_FullMethodName, gatewayapi.Gateway_CloseSnapshot_FullMethodName,
		gatewayapi.Gateway_ReadFeed_FullMethodName,
		gatewayapi.Gateway_Batch_FullMethodName, // Each of its calls is authorized as a unary call.
		healthapi.Health_Check_FullMethodName, healthapi.Health_List_FullMethodName, healthapi.Health_Watch_FullMethodName,
		reflectionapi.ServerReflection_ServerReflectionInfo_FullMethodName, alphareflectionapi.ServerReflection_ServerReflectionInfo_FullMethodName:
		return true
	case gatewayapi.Gateway_GetStatus_FullMethodName:
		query, _ := request.(*gatewayapi.GetStatusRequest)
		return query.GetInspect()
	}
	return false
}

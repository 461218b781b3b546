package gateway

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	reflectionapi "google.golang.org/grpc/reflection/grpc_reflection_v1"
	alphareflectionapi "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/security"
)

func authorizeUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := authorizeCall(getCallerRole(ctx), info.FullMethod, request); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func authorizeStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := authorizeCall(getCallerRole(stream.Context()), info.FullMethod, nil); err != nil {
		return err
	}
	return handler(service, stream)
}

// getCallerRole returns "" unless the call has arrived over TLS.
func getCallerRole(ctx context.Context) security.Role {
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		if info, hasTLS := caller.AuthInfo.(credentials.TLSInfo); hasTLS {
			return security.GetRole(&info.State)
		}
	}
	return ""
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
	return status.Errorf(codes.PermissionDenied, "certificate has role %q, but this call of %s requires %q", role, method, security.RoleApplication)
}

func isReadOnlyCall(method string, request any) bool {
	switch method {
	case gatewayapi.Gateway_Get_FullMethodName, gatewayapi.Gateway_Scan_FullMethodName,
		gatewayapi.Gateway_OpenSnapshot_FullMethodName, gatewayapi.Gateway_ReadSnapshot_FullMethodName, gatewayapi.Gateway_CloseSnapshot_FullMethodName,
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

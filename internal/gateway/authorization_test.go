package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/security"
)

func TestEveryMethodIsClassifiedForReaders(t *testing.T) {
	isPermitted := map[string]bool{
		"Get": true, "Scan": true, "OpenSnapshot": true, "ReadSnapshot": true, "CloseSnapshot": true, "Batch": true, "ReadFeed": true,
		"Begin": false, "Execute": false, "Commit": false, "Rollback": false, "GetStatus": false,
	}
	service := gatewayapi.File_gateway_gateway_proto.Services().Get(0)
	for index := range service.Methods().Len() {
		name := string(service.Methods().Get(index).Name())
		require.Contains(t, isPermitted, name, "decide whether a reader may call the new method")
		method := "/" + string(service.FullName()) + "/" + name
		require.Equal(t, isPermitted[name], authorizeCall(security.RoleReader, method, nil) == nil, method)
		require.NoError(t, authorizeCall(security.RoleApplication, method, nil))
		require.Error(t, authorizeCall("", method, nil))
	}
}

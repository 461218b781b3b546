package transport

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/security"
)

func TestClientHelloWithNodeIDNeedsNodeRole(t *testing.T) {
	authority := filepath.Join(t.TempDir(), "ca")
	require.NoError(t, security.CreateAuthority(security.Options{Directory: authority}))
	var address string
	for _, role := range append([]security.Role{security.RoleNode}, security.ClientRoles...) {
		directory := t.TempDir()
		require.NoError(t, security.CreateCertificate(authority, role, []string{"127.0.0.1"}, security.Options{Directory: directory}))
		config, err := security.LoadConfig(directory)
		require.NoError(t, err)
		if role == security.RoleNode {
			address = listen(t, &Acceptor{Local: testIdentity, TLS: config, Authorize: security.AuthorizeConnection}, func(conn *Conn, err error) {
				if err == nil {
					conn.Close()
				}
			}).Addr().String()
		}
		conn, err := dialClient(t.Context(), address, config, hello{Source: Identity{NodeID: 7}})
		if role == security.RoleNode {
			require.NoError(t, err)
			conn.Close()
		} else {
			requireRefusal(t, err, `expected "node"`)
		}
	}
}

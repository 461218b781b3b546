package security

import (
	"bytes"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func createAuthority(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, CreateAuthority(Options{Directory: directory}))
	return directory
}

func TestKeysArePrivateAndNeverOverwrittenSilently(t *testing.T) {
	authority, directory := createAuthority(t), t.TempDir()
	require.NoError(t, CreateCertificate(authority, RoleAdmin, nil, Options{Directory: directory}))
	creators := map[string]func(overwrite bool) error{
		filepath.Join(authority, authorityKeyFile): func(overwrite bool) error {
			return CreateAuthority(Options{Directory: authority, Overwrite: overwrite})
		},
		filepath.Join(directory, keyFile): func(overwrite bool) error {
			return CreateCertificate(authority, RoleAdmin, nil, Options{Directory: directory, Overwrite: overwrite})
		},
	}
	for path, create := range creators {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, overwrite := range []bool{false, true} {
			createErr := create(overwrite)
			current, err := os.ReadFile(path)
			require.NoError(t, err)
			if isReplaced := !bytes.Equal(current, original); isReplaced != overwrite || (createErr == nil) != overwrite {
				t.Errorf("%s with Overwrite %t: replaced = %t, error = %v", path, overwrite, isReplaced, createErr)
			}
			info, err := os.Stat(path)
			require.NoError(t, err)
			if info.Mode() != 0o600 {
				t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
			}
		}
	}
}

func TestReloadKeepsCredentialsThatWork(t *testing.T) {
	const host = "db1.test"
	authority := createAuthority(t)
	testCases := []struct {
		name     string
		role     Role
		host     string
		lifetime time.Duration
		expected string
	}{
		{"client certificate", RoleAdmin, host, 0, `role "admin"`},
		{"other host", RoleNode, "db2.test", 0, "not db1.test"},
		{"expired", RoleNode, host, time.Nanosecond, "expired"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Overwrite: true}
			require.NoError(t, CreateCertificate(authority, RoleNode, []string{host}, options))
			credentials, err := LoadNodeCredentials(options.Directory, host)
			require.NoError(t, err)
			original := credentials.GetConfig()

			options.Lifetime = testCase.lifetime
			require.NoError(t, CreateCertificate(authority, testCase.role, []string{testCase.host}, options))
			if err := credentials.Reload(); err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("Reload = %v, expected an error with %q", err, testCase.expected)
			}
			if credentials.GetConfig() != original {
				t.Error("a failed Reload replaced the configuration")
			}
		})
	}
}

func TestNodeCertificateNeedsBothKeyUsages(t *testing.T) {
	const host = "db1.test"
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := Options{Directory: t.TempDir()}
		template, err := options.newTemplate(host, time.Hour)
		require.NoError(t, err)
		template.Subject.OrganizationalUnit, template.DNSNames, template.ExtKeyUsage = []string{string(RoleNode)}, []string{host}, []x509.ExtKeyUsage{usage}
		certificate, key, err := generateCertificate(template, nil, nil)
		require.NoError(t, err)
		require.NoError(t, options.writeFiles(file{keyFile, key, 0o600}, file{certificateFile, certificate, 0o644}, file{authorityFile, certificate, 0o644}))
		_, err = LoadNodeCredentials(options.Directory, host)
		require.ErrorContains(t, err, "incompatible key usage", "certificate with only usage %v", usage)
	}
}

func TestExpiryIncludesAuthority(t *testing.T) {
	authority, directory := t.TempDir(), t.TempDir()
	require.NoError(t, CreateAuthority(Options{Directory: authority, Lifetime: time.Hour}))
	require.NoError(t, CreateCertificate(authority, RoleNode, []string{"db1.test"}, Options{Directory: directory}))
	credentials, err := LoadNodeCredentials(directory, "db1.test")
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), credentials.GetExpiry(), time.Minute)
}

func TestApplicationCannotNameMetadataPartitionAsParticipant(t *testing.T) {
	participants := []uint64{1, api.MetadataPartitionID}
	for _, request := range []*api.Request{
		{PartitionId: 1, Body: &api.Request_Commit{Commit: &api.Commit{Participants: participants}}},
		{PartitionId: 1, Body: &api.Request_Finish{Finish: &api.Finish{Outcome: &api.Outcome{Participants: participants}}}},
	} {
		if authorizeRole(RoleApplication, request) == nil {
			t.Errorf("application may send %v", request)
		}
	}
}

func TestExpiredAuthorityReplacesNoCertificate(t *testing.T) {
	expired, directory, hosts := t.TempDir(), t.TempDir(), []string{"db1.test"}
	require.NoError(t, CreateCertificate(createAuthority(t), RoleNode, hosts, Options{Directory: directory}))
	require.NoError(t, CreateAuthority(Options{Directory: expired, Lifetime: time.Nanosecond}))
	require.ErrorContains(t, CreateCertificate(expired, RoleNode, hosts, Options{Directory: directory, Overwrite: true}), "expired")
	_, err := LoadNodeCredentials(directory, hosts[0])
	require.NoError(t, err)
}

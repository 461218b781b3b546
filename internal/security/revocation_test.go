package security

import (
	"crypto/x509"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevocationListAccumulatesAndMustBeIntact(t *testing.T) {
	// An authority of 702112f has no key usage for revocation lists.
	authority, directory := Options{Directory: t.TempDir()}, t.TempDir()
	template, err := authority.newTemplate("authority", time.Hour)
	require.NoError(t, err)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	certificate, key, err := generateCertificate(template, nil, nil)
	require.NoError(t, err)
	require.NoError(t, authority.writeFiles(file{authorityKeyFile, key, 0o600}, file{authorityFile, certificate, 0o644}))
	require.NoError(t, CreateCertificate(authority.Directory, RoleNode, []string{"db1.test"}, Options{Directory: directory}))
	credentials, err := LoadNodeCredentials(directory, "db1.test")
	require.NoError(t, err)
	installedPath := filepath.Join(directory, revocationFile)
	require.NoError(t, os.Symlink(filepath.Join(authority.Directory, revocationFile), installedPath))
	revokeAndReload := func(serialNumber *big.Int) error {
		_, err := RevokeCertificates(authority.Directory, []*big.Int{serialNumber})
		require.NoError(t, err)
		return credentials.Reload()
	}
	for _, serialNumber := range []int64{1, 2, 1} {
		require.NoError(t, revokeAndReload(big.NewInt(serialNumber)))
	}

	_, err = ReadSerialNumber(createAuthority(t), filepath.Join(directory, certificateFile))
	require.ErrorContains(t, err, "has not issued")
	ownNumber, err := ReadSerialNumber(authority.Directory, filepath.Join(directory, certificateFile))
	require.NoError(t, err)
	require.ErrorContains(t, revokeAndReload(ownNumber), "is revoked")
	for _, byteCount := range []int{100, 0} {
		require.NoError(t, os.Truncate(installedPath, int64(byteCount)))
		require.ErrorContains(t, credentials.Reload(), revocationFile)
	}
	require.Equal(t, 2, credentials.GetRevokedCount())
}

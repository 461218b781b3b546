package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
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

func TestRevocationListIsMatchedToAuthorityByKey(t *testing.T) {
	previous, next := Options{Directory: t.TempDir(), Name: "authority"}, Options{Directory: t.TempDir(), Name: "authority"}
	require.NoError(t, CreateAuthority(previous))
	require.NoError(t, CreateAuthority(next))
	directory := t.TempDir()
	require.NoError(t, CreateCertificate(next.Directory, RoleNode, []string{"db1.test"}, Options{Directory: directory}))
	loadWithList := func(issuer Options, issuerName string) (*NodeCredentials, error) {
		path, err := RevokeCertificates(issuer.Directory, []*big.Int{big.NewInt(1)})
		require.NoError(t, err)
		_, blocks, err := readPEMFile(path)
		require.NoError(t, err)
		blocks[0].Bytes = bytes.Replace(blocks[0].Bytes, []byte(issuer.Name), []byte(issuerName), 1)
		require.NoError(t, os.WriteFile(filepath.Join(directory, revocationFile), pem.EncodeToMemory(blocks[0]), 0o644))
		return LoadNodeCredentials(directory, "db1.test")
	}

	credentials, err := loadWithList(previous, previous.Name)
	require.NoError(t, err, "list of a replaced authority with the same name")
	require.Equal(t, 1, credentials.GetRevokedCount())
	_, err = loadWithList(next, "Authority")
	require.ErrorContains(t, err, "no intact revocation list", "list with a damaged issuer name")
}

// Expected to fail: the list of a replaced authority must load beside a successor with its name, also if a key ID is missing.
func TestKnownIssueRevocationListWithoutKeyIDIsMatchedByName(t *testing.T) {
	var authorities [2]*x509.Certificate
	var directories [2]string
	for index := range authorities {
		directories[index] = t.TempDir()
		require.NoError(t, CreateAuthority(Options{Directory: directories[index], Name: "authority"}))
		_, certificates, err := readCertificates(filepath.Join(directories[index], "ca.crt"))
		require.NoError(t, err)
		authorities[index] = certificates[0]
	}
	_, err := RevokeCertificates(directories[0], []*big.Int{big.NewInt(1)})
	require.NoError(t, err)
	lists, err := readRevocationLists(directories[0], authorities[1:])
	require.NoError(t, err)
	lists[0].AuthorityKeyId = nil
	require.Error(t, checkListSignature(lists[0], authorities[1:]), "expected the known issue; once it is fixed, require success, and remove it from README.md")
}

func TestRevocationListWithoutKeyIDIsNotMatchedToLaterAuthority(t *testing.T) {
	directory := createAuthority(t)
	_, authorities, err := readCertificates(filepath.Join(directory, authorityFile))
	require.NoError(t, err)
	_, err = RevokeCertificates(directory, []*big.Int{big.NewInt(1)})
	require.NoError(t, err)
	lists, err := readRevocationLists(directory, authorities)
	require.NoError(t, err)
	_, successors, err := readCertificates(filepath.Join(createAuthority(t), authorityFile))
	require.NoError(t, err)
	lists[0].AuthorityKeyId, successors[0].RawSubject, successors[0].NotBefore = nil, authorities[0].RawSubject, lists[0].ThisUpdate.Add(time.Second)
	require.NoError(t, checkListSignature(lists[0], successors))
	lists[0].RawTBSRevocationList[len(lists[0].RawTBSRevocationList)-1]++
	require.Error(t, checkListSignature(lists[0], authorities), "damaged list")
}

// Other tools number certificates sequentially, and start again for a new authority.
func TestListOfReplacedAuthorityDoesNotRevokeCertificateOfSuccessor(t *testing.T) {
	serialNumber, now := big.NewInt(1), time.Now()
	createChain := func(notBefore time.Time) (directory string, chain []*x509.Certificate) {
		options := Options{Directory: t.TempDir()}
		template, err := options.newTemplate("authority", time.Hour)
		require.NoError(t, err)
		template.IsCA, template.KeyUsage, template.NotBefore = true, x509.KeyUsageCertSign, notBefore
		certificate, key, err := generateCertificate(template, nil, nil)
		require.NoError(t, err)
		require.NoError(t, options.writeFiles(file{authorityKeyFile, key, 0o600}, file{authorityFile, certificate, 0o644}))
		authority, err := loadAuthority(options.Directory)
		require.NoError(t, err)
		leaf := &x509.Certificate{SerialNumber: serialNumber, RawIssuer: authority.Leaf.RawSubject, NotBefore: notBefore, NotAfter: template.NotAfter}
		return options.Directory, []*x509.Certificate{leaf, authority.Leaf}
	}
	previousDirectory, previousChain := createChain(now.Add(-2 * backdating))
	nextDirectory, nextChain := createChain(now)
	checkChain := func(directory string, chain []*x509.Certificate) (err error) {
		loaded := &loadedCredentials{authorities: []*x509.Certificate{previousChain[1], nextChain[1]}}
		loaded.revocations, err = loadRevocations(directory, loaded.authorities)
		require.NoError(t, err)
		return loaded.checkChain(chain, now)
	}
	revokeCertificate := func(directory string, serialNumber *big.Int) {
		_, err := RevokeCertificates(directory, []*big.Int{serialNumber})
		require.NoError(t, err)
	}

	revokeCertificate(previousDirectory, serialNumber)
	require.ErrorContains(t, checkChain(previousDirectory, previousChain), "is revoked")
	require.NoError(t, checkChain(previousDirectory, nextChain))

	require.NoError(t, os.Rename(filepath.Join(previousDirectory, revocationFile), filepath.Join(nextDirectory, revocationFile)))
	revokeCertificate(nextDirectory, big.NewInt(2))
	require.ErrorContains(t, checkChain(nextDirectory, previousChain), "is revoked", "after the successor has extended the file")
	require.NoError(t, checkChain(nextDirectory, nextChain), "after the successor has extended the file")

	// The date of this list is backdated to before its authority's creation.
	revokeCertificate(nextDirectory, serialNumber)
	require.ErrorContains(t, checkChain(nextDirectory, nextChain), "is revoked")

	require.NoError(t, os.Remove(filepath.Join(nextDirectory, revocationFile)))
	revokeCertificate(nextDirectory, serialNumber)
	require.ErrorContains(t, checkChain(nextDirectory, previousChain), "is revoked", "the successor's list names an earlier certificate")
}

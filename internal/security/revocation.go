package security

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
)

const revocationBlockType = "X509 CRL"

// certificateID identifies a certificate by its issuer's encoded name and its serial number.
type certificateID struct{ issuer, serialNumber string }

// FormatSerialNumber returns the hexadecimal form that logs and errors use.
func FormatSerialNumber(serialNumber *big.Int) string { return serialNumber.Text(16) }

// ParseSerialNumber is the inverse of FormatSerialNumber, and also accepts OpenSSL's colons and upper case.
func ParseSerialNumber(text string) (*big.Int, error) {
	serialNumber, isValid := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
	if !isValid || serialNumber.Sign() < 0 {
		return nil, fmt.Errorf("serial number is %q, expected hexadecimal digits", text)
	}
	return serialNumber, nil
}

// readRevocationLists returns no list if directory has no ca.crl. The file is as trusted as the ca.crt
// beside it, so a signature only reveals damage, and the list of an intermediate authority needs none.
func readRevocationLists(directory string, authorities []*x509.Certificate) (lists []*x509.RevocationList, err error) {
	path := filepath.Join(directory, revocationFile)
	_, blocks, err := readPEMFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load revocation list: %w", err)
	}
	for index, block := range blocks {
		list, err := x509.ParseRevocationList(block.Bytes)
		if err == nil {
			err = checkListSignature(list, authorities)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: PEM block %d of %d is no intact revocation list: %w", path, index+1, len(blocks), err)
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// isListIssuer prefers the key ID. The name would also match the successor of a replaced authority,
// and a list with a damaged name would match none, and so revoke nothing without an error.
// Without a key ID, only its date tells a predecessor's list from a damaged one.
func isListIssuer(authority *x509.Certificate, list *x509.RevocationList) bool {
	if len(authority.SubjectKeyId) > 0 && len(list.AuthorityKeyId) > 0 {
		return bytes.Equal(authority.SubjectKeyId, list.AuthorityKeyId)
	}
	return bytes.Equal(authority.RawSubject, list.RawIssuer) && !list.ThisUpdate.Before(authority.NotBefore)
}

// checkListSignature fails if some of authorities match list's issuer, and none has signed it.
func checkListSignature(list *x509.RevocationList, authorities []*x509.Certificate) (err error) {
	for _, authority := range authorities {
		if isListIssuer(authority, list) {
			if err = authority.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature); err == nil {
				break
			}
		}
	}
	return err
}

// isPredecessorList reports whether another key has signed list before authority's creation.
func isPredecessorList(list *x509.RevocationList, authority *x509.Certificate) bool {
	return list.ThisUpdate.Before(authority.NotBefore) &&
		authority.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) != nil
}

// revocationIndex holds the lists that name each certificate.
type revocationIndex map[certificateID][]*x509.RevocationList

func loadRevocations(directory string, authorities []*x509.Certificate) (revocationIndex, error) {
	lists, err := readRevocationLists(directory, authorities)
	revocations := revocationIndex{}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			id := certificateID{string(list.RawIssuer), FormatSerialNumber(entry.SerialNumber)}
			revocations[id] = append(revocations[id], list)
		}
	}
	return revocations, err
}

// isRevoked ignores only a predecessor's list that is also older than certificate. Any other list with
// issuer's name counts, since an authority that has changed its key may revoke the old key's certificates.
func (r revocationIndex) isRevoked(certificate, issuer *x509.Certificate) bool {
	lists := r[certificateID{string(certificate.RawIssuer), FormatSerialNumber(certificate.SerialNumber)}]
	return slices.ContainsFunc(lists, func(list *x509.RevocationList) bool {
		return !list.ThisUpdate.Before(certificate.NotBefore) || !isPredecessorList(list, issuer)
	})
}

// ReadSerialNumber returns the serial number of the certificate at path, which the authority in
// authorityDirectory must have issued.
func ReadSerialNumber(authorityDirectory, path string) (*big.Int, error) {
	authority, err := loadAuthority(authorityDirectory)
	if err != nil {
		return nil, err
	}
	_, certificates, err := readCertificates(path)
	if err != nil {
		return nil, err
	}
	if certificates[0].Equal(authority.Leaf) {
		return nil, fmt.Errorf("%s is the authority's own certificate, expected a %s", path, certificateFile)
	}
	if err := certificates[0].CheckSignatureFrom(authority.Leaf); err != nil {
		return nil, fmt.Errorf("the authority in %s has not issued %s: %w", authorityDirectory, path, err)
	}
	return certificates[0].SerialNumber, nil
}

// RevokeCertificates adds serialNumbers to the ca.crl of authorityDirectory, and returns its path.
func RevokeCertificates(authorityDirectory string, serialNumbers []*big.Int) (path string, err error) {
	authority, err := loadAuthority(authorityDirectory)
	if err != nil {
		return "", err
	}
	// Without the lock, one of two concurrent commands would lose its entries.
	lock, err := vfs.Default.Lock(filepath.Join(authorityDirectory, revocationFile+".lock"))
	if err != nil {
		return "", fmt.Errorf("lock %s, which another command may be changing: %w", revocationFile, err)
	}
	defer lock.Close()
	path = filepath.Join(authorityDirectory, revocationFile)
	lists, err := readRevocationLists(authorityDirectory, []*x509.Certificate{authority.Leaf})
	if err != nil {
		return "", err
	}
	now := time.Now()
	template := &x509.RevocationList{Number: big.NewInt(now.UnixNano()), ThisUpdate: now.Add(-backdating), NextUpdate: authority.Leaf.NotAfter}
	var content []byte
	for _, list := range lists {
		if bytes.Equal(list.RawIssuer, authority.Leaf.RawSubject) && !isPredecessorList(list, authority.Leaf) {
			template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, list.RevokedCertificateEntries...)
		} else {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: revocationBlockType, Bytes: list.Raw})...)
		}
	}
	for _, serialNumber := range serialNumbers {
		if !slices.ContainsFunc(template.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(serialNumber) == 0 }) {
			template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: serialNumber, RevocationTime: now})
		}
	}
	// The authorities that 702112f created lack this usage, which nodes do not require.
	authority.Leaf.KeyUsage |= x509.KeyUsageCRLSign
	encoded, err := x509.CreateRevocationList(rand.Reader, template, authority.Leaf, authority.PrivateKey.(crypto.Signer))
	if err != nil {
		return "", fmt.Errorf("sign revocation list: %w", err)
	}
	return path, atomicfile.Write(path, append(content, pem.EncodeToMemory(&pem.Block{Type: revocationBlockType, Bytes: encoded})...), 0o644)
}

package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

const certificateBlockType = "CERTIFICATE"

// readCertificates returns a PEM file and its certificates, of which there is at least one. It refuses
// a damaged one, which x509.CertPool would skip, so that no authority loses its trust unnoticed.
func readCertificates(path string) (content []byte, certificates []*x509.Certificate, err error) {
	content, blocks, err := readPEMFile(path)
	if err != nil {
		return nil, nil, err
	}
	for index, block := range blocks {
		if block.Type != certificateBlockType {
			continue
		}
		certificate, err := parseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: PEM block %d of %d is damaged: %w", path, index+1, len(blocks), err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return content, certificates, nil
}

// parseCertificate also verifies a self-signed certificate, since most changed characters leave it parsable.
func parseCertificate(encoded []byte) (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	hasOtherSigningKey := len(certificate.AuthorityKeyId) > 0 && !bytes.Equal(certificate.AuthorityKeyId, certificate.SubjectKeyId)
	if hasOtherSigningKey || !bytes.Equal(certificate.RawIssuer, certificate.RawSubject) {
		return certificate, nil
	}
	return certificate, certificate.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
}

// mergeAuthorities returns the file at trustedPath, if it exists, followed by the
// authorities at addedPath that it lacks.
func mergeAuthorities(trustedPath, addedPath string) ([]byte, error) {
	content, trusted, err := readCertificates(trustedPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, added, err := readCertificates(addedPath)
	if err != nil {
		return nil, err
	}
	if len(content) > 0 && !bytes.HasSuffix(content, []byte("\n")) {
		content = append(content, '\n')
	}
	for _, authority := range added {
		if !slices.ContainsFunc(trusted, authority.Equal) {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: authority.Raw})...)
		}
	}
	return content, nil
}

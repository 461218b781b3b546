package security

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readPEMFile returns a PEM file as UTF-8 without byte order marks, and its blocks. Concatenated
// files have a mark before each part. It refuses a damaged block, which package pem would skip.
func readPEMFile(path string) (content []byte, blocks []*pem.Block, err error) {
	if content, err = os.ReadFile(path); err != nil {
		return nil, nil, err
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), content); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, nil, fmt.Errorf("%s has a zero byte, expected PEM text in one encoding; is it DER, or partly UTF-16?", path)
	}
	content = bytes.ReplaceAll(content, []byte("\ufeff"), nil)
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if count := max(bytes.Count(content, []byte("-----BEGIN ")), bytes.Count(content, []byte("-----END "))); count != len(blocks) {
		return nil, nil, fmt.Errorf("%s: only %d of %d PEM blocks are readable; each must be complete and begin on a new line", path, len(blocks), count)
	}
	if len(blocks) == 0 {
		return nil, nil, fmt.Errorf("%s holds no PEM block", path)
	}
	return content, blocks, nil
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, _, err := readPEMFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, _, err := readPEMFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

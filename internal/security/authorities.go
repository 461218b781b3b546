package security

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// readAuthorities returns a PEM file and its blocks. It refuses a damaged block, which
// package pem skips, so that no authority loses its trust unnoticed.
func readAuthorities(path string) (content []byte, blocks []*pem.Block, err error) {
	if content, err = os.ReadFile(path); err != nil {
		return nil, nil, fmt.Errorf("load certificate authority: %w", err)
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if count := bytes.Count(content, []byte("-----BEGIN ")); count != len(blocks) {
		return nil, nil, fmt.Errorf("%s: only %d of %d PEM blocks are readable; each must be complete and begin on a new line", path, len(blocks), count)
	}
	return content, blocks, nil
}

// mergeAuthorities returns the file at trustedPath, if it exists, followed by the
// authorities at addedPath that it lacks.
func mergeAuthorities(trustedPath, addedPath string) ([]byte, error) {
	content, trusted, err := readAuthorities(trustedPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, added, err := readAuthorities(addedPath)
	if err != nil {
		return nil, err
	}
	if len(content) > 0 && !bytes.HasSuffix(content, []byte("\n")) {
		content = append(content, '\n')
	}
	for _, block := range added {
		if !slices.ContainsFunc(trusted, func(other *pem.Block) bool { return bytes.Equal(other.Bytes, block.Bytes) }) {
			content = append(content, pem.EncodeToMemory(block)...)
		}
	}
	return content, nil
}

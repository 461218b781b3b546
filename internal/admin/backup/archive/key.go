package archive

import (
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
)

const maxKeyFileBytes = 64 << 10

// GenerateKey returns the content of a key file, as "age-keygen -pq" writes it, and its public key.
func GenerateKey() (content, publicKey string, err error) {
	secretKey, err := age.GenerateHybridIdentity()
	if err != nil {
		return "", "", err
	}
	return fmt.Sprintf("# public key: %s\n%s\n", secretKey.Recipient(), secretKey), secretKey.Recipient().String(), nil
}

// NewLocation resolves a user's destination. keyPath is empty, or names a file with a secret or a public key.
func NewLocation(destination, keyPath string) (location *api.ArchiveLocation, err error) {
	location = &api.ArchiveLocation{}
	if location.Destination, err = objectstore.ResolveDestination(destination); err != nil || keyPath == "" {
		return location, err
	}
	file, err := os.Open(keyPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxKeyFileBytes))
	if err != nil {
		return nil, err
	}
	var keys []string
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\uFEFF")) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			keys = append(keys, line)
		}
	}
	// The errors of the parsers could quote a secret.
	key := strings.Join(keys, " ")
	if secretKey, err := age.ParseHybridIdentity(key); err == nil {
		location.SecretKey, location.PublicKey = secretKey.String(), secretKey.Recipient().String()
	} else if publicKey, err := age.ParseHybridRecipient(key); err == nil {
		location.PublicKey = publicKey.String()
	} else {
		return nil, fmt.Errorf(`%s is no key file, expected one line of UTF-8 with AGE-SECRET-KEY-PQ-1... or age1pq1..., as from "handoffdb backup keygen"`, keyPath)
	}
	return location, nil
}

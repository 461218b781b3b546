// Package splitkeys generates, checks and stores the keys at which a new
// cluster's key space is divided into partitions.
package splitkeys

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
	"github.com/handoffdb/handoffdb/internal/util/keytext"
)

// MaxPartitionCount bounds Generate, at about twenty times a 1,000-node cluster.
const MaxPartitionCount = 1 << 20

// Generate returns the keys that divide text, which begins with digits and
// lowercase letters, evenly into partitionCount partitions.
func Generate(partitionCount int) ([]string, error) {
	if partitionCount < 1 || partitionCount > MaxPartitionCount {
		return nil, fmt.Errorf("partition count is %d, expected 1 to %d", partitionCount, MaxPartitionCount)
	}
	const base = 36
	prefixCount := int64(base)
	for prefixCount < int64(partitionCount) {
		prefixCount *= base
	}
	keys := make([]string, partitionCount-1)
	for index := range keys {
		prefix := int64(index+1) * prefixCount / int64(partitionCount)
		// Adding prefixCount puts a 1 before the leading zeros.
		keys[index] = strconv.FormatInt(prefixCount+prefix, base)[1:]
	}
	return keys, nil
}

// Sort returns keys in order. It rejects invalid and repeated keys.
func Sort(keys []string) ([]string, error) {
	sorted := slices.Sorted(slices.Values(keys))
	for index, key := range sorted {
		if err := api.ValidateKey([]byte(key)); err != nil {
			return nil, fmt.Errorf("split %w", err)
		}
		if index > 0 && key == sorted[index-1] {
			return nil, fmt.Errorf("split key %q is repeated", key)
		}
	}
	return sorted, nil
}

// ReadFile reads one key from each non-empty line. A line that begins with a
// double quote is a Go string literal, which can hold any bytes. Other lines must
// have no control characters, byte order marks or outer white space, which an editor does
// not show, and must not look like a comment.
func ReadFile(path string) ([]string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read split keys: %w", err)
	}
	if bytes.HasPrefix(content, []byte{0xff, 0xfe}) || bytes.HasPrefix(content, []byte{0xfe, 0xff}) {
		return nil, fmt.Errorf("%s is encoded in UTF-16, expected UTF-8", path)
	}
	var keys []string
	for index, line := range strings.Split(string(content), "\n") {
		// Each of several concatenated files may begin with a byte order mark.
		if line = strings.TrimSuffix(strings.TrimPrefix(line, byteOrderMark), "\r"); line == "" {
			continue
		}
		key, err := keytext.Parse(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: split key %w", path, index+1, err)
		}
		if problem := describeAmbiguity(line); problem != "" {
			return nil, fmt.Errorf("%s:%d: split key %.80q %s: remove it, or quote the key", path, index+1, line, problem)
		}
		keys = append(keys, string(key))
	}
	return keys, nil
}

const byteOrderMark = "\uFEFF"

var (
	commentPattern     = regexp.MustCompile(`^#| #|(^| )(//|--|;)( |$)`)
	otherQuotesPattern = regexp.MustCompile(`^['\p{Pi}„].*['\p{Pi}\p{Pf}]$`)
)

// describeAmbiguity returns why line may not be the key that its author meant, or "".
func describeAmbiguity(line string) string {
	isInvisible := func(character rune) bool { return unicode.In(character, unicode.White_Space, unicode.Cf) }
	switch {
	case line[0] == '"':
		return ""
	case commentPattern.MatchString(line):
		return "looks like a comment, but the file has no comments"
	case otherQuotesPattern.MatchString(line):
		return `has other quotation marks than "`
	case strings.Contains(line, byteOrderMark):
		return "has a byte order mark"
	case line != strings.TrimFunc(line, isInvisible) || strings.ContainsFunc(line, unicode.IsControl):
		return "has outer white space or a control character"
	}
	return ""
}

// WriteFile is the inverse of ReadFile.
func WriteFile(path string, keys []string) error { return atomicfile.Write(path, Encode(keys), 0o600) }

// Encode returns the content of a file for ReadFile.
func Encode(keys []string) (content []byte) {
	for _, key := range keys {
		content = append(strconv.AppendQuote(content, key), '\n')
	}
	return content
}

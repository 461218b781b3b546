package history

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// A history records a value as its label, "VERSION.TRANSACTION.OPERATION", with
// "+LENGTH" appended if the stored value is padded to that length.

func formatLabel(version int64, transaction *Transaction, paddedLength int) string {
	label := fmt.Sprintf("%d.%d.%d", version, transaction.Index, len(transaction.Operations))
	if paddedLength > 0 {
		label += "+" + strconv.Itoa(paddedLength)
	}
	return label
}

// parseVersion returns 0 for an absent key. It also does so for a malformed
// label, whose read Check reports.
func parseVersion(label string) int64 {
	text, _, _ := strings.Cut(label, ".")
	version, _ := strconv.ParseInt(text, 10, 64)
	return version
}

// encodeValue returns the stored value for label.
func encodeValue(label string) []byte {
	_, text, _ := strings.Cut(label, "+")
	length, err := strconv.Atoi(text)
	if err != nil || length <= len(label) {
		return []byte(label)
	}
	return bytes.Repeat([]byte(label+" "), length/len(label)+1)[:length]
}

// decodeValue is the inverse of encodeValue. For a damaged value it returns a
// label that no transaction wrote.
func decodeValue(value []byte, isFound bool) string {
	if !isFound {
		return ""
	}
	label, _, _ := bytes.Cut(value, []byte(" "))
	if len(value) == 0 || !bytes.Equal(value, encodeValue(string(label))) {
		return fmt.Sprintf("damaged value of %d bytes that begins %.40q", len(value), value)
	}
	return string(label)
}

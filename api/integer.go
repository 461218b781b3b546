package api

import (
	"bytes"
	"strconv"
)

// MaxIntegerBytes is the length of the lowest int64.
const MaxIntegerBytes = 20

// ParseInteger splits a value that Add can change: a decimal int64, optionally
// followed by a suffix that begins with a space. The suffix must leave room for
// any sum within MaxValueBytes.
func ParseInteger(value []byte) (number int64, suffix []byte, ok bool) {
	digits := value
	if index := bytes.IndexByte(value, ' '); index >= 0 {
		digits, suffix = value[:index], value[index:]
	}
	number, err := strconv.ParseInt(string(digits), 10, 64)
	return number, suffix, err == nil && len(suffix) <= MaxValueBytes-MaxIntegerBytes
}

// FormatInteger is the inverse of ParseInteger.
func FormatInteger(number int64, suffix []byte) []byte {
	return append(strconv.AppendInt(make([]byte, 0, MaxIntegerBytes+len(suffix)), number, 10), suffix...)
}

// AddToInteger returns the value after an Add. It relies on the leader's check that value is absent or an
// integer with room for delta.
func AddToInteger(value []byte, delta int64) []byte {
	number, suffix, _ := ParseInteger(value)
	return FormatInteger(number+delta, suffix)
}

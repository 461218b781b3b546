package api

import (
	"bytes"
	"strconv"
)

// ParseInteger splits a value that Add can change: a decimal int64, optionally
// followed by a suffix that begins with a space.
func ParseInteger(value []byte) (number int64, suffix []byte, ok bool) {
	digits := value
	if index := bytes.IndexByte(value, ' '); index >= 0 {
		digits, suffix = value[:index], value[index:]
	}
	number, err := strconv.ParseInt(string(digits), 10, 64)
	return number, suffix, err == nil
}

// FormatInteger is the inverse of ParseInteger.
func FormatInteger(number int64, suffix []byte) []byte {
	const maxDigitCount = 20
	return append(strconv.AppendInt(make([]byte, 0, maxDigitCount+len(suffix)), number, 10), suffix...)
}

// Package keytext reads keys and values as the command line prints them.
package keytext

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Parse returns the bytes that text stands for. Text that begins with a double quote is
// a Go string literal, which can hold any bytes. Other text stands for itself.
func Parse(text string) ([]byte, error) {
	if !strings.HasPrefix(text, `"`) {
		return []byte(text), nil
	}
	// Unquote would replace an unescaped byte that is not UTF-8 by U+FFFD.
	unquoted, err := strconv.Unquote(text)
	if err != nil || !utf8.ValidString(text) {
		return nil, fmt.Errorf(`%.80q begins with a double quote, expected a Go string in UTF-8, such as "two words\xff"`, text)
	}
	return []byte(unquoted), nil
}

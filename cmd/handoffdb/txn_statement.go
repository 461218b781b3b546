package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/util/keytext"
)

const (
	// maxLineBytes holds a put of the largest value, with a key in which every byte
	// is escaped.
	maxLineBytes = api.MaxValueBytes + 8*api.MaxKeyBytes
	blanks       = " \t"
)

var errLineTooLong = fmt.Errorf("statement exceeds %d bytes", maxLineBytes)

// statementSyntax holds the form of each statement, by verb.
var statementSyntax = map[string]string{
	"get":          "get KEY [for update]",
	"put":          "put KEY VALUE",
	"delete":       "delete KEY",
	"add":          "add KEY INTEGER [floor INTEGER] [ceiling INTEGER]",
	"scan":         "scan START END [reverse]",
	"delete-range": "delete-range START END",
	"commit":       "commit",
	"rollback":     "rollback",
}

// statement is one parsed line of "txn".
type statement struct {
	verb string
	// key is also the start of a range.
	key, end, value []byte
	delta           int64
	floor, ceiling  *int64
	forUpdate       bool
	isReversed      bool
}

func (s statement) newAddOperation() client.Operation {
	switch {
	case s.floor != nil && s.ceiling != nil:
		return client.AddWithBounds(s.key, s.delta, *s.floor, *s.ceiling)
	case s.floor != nil:
		return client.AddWithFloor(s.key, s.delta, *s.floor)
	case s.ceiling != nil:
		return client.AddWithCeiling(s.key, s.delta, *s.ceiling)
	}
	return client.Add(s.key, s.delta)
}

func (s statement) isEnd() bool { return s.verb == "commit" || s.verb == "rollback" }

// parseStatement parses a line that is not blank. A key is one word or a quoted Go
// string. The value of a put is the rest of the line, taken literally.
func parseStatement(line string) (statement, error) {
	verb, rest := cutWord(line)
	parsed := statement{verb: strings.ToLower(verb)}
	syntax, isKnown := statementSyntax[parsed.verb]
	if !isKnown {
		return parsed, fmt.Errorf("unknown statement %.40q, expected get, put, delete, delete-range, add, scan, commit or rollback", verb)
	}
	isValid := true
	if !parsed.isEnd() {
		parsed.key, rest, isValid = cutKey(rest)
	}
	switch {
	case !isValid:
	case parsed.verb == "get" && strings.EqualFold(strings.Join(strings.Fields(rest), " "), "for update"):
		parsed.forUpdate, rest = true, ""
	case parsed.verb == "put":
		parsed.value, rest, isValid = []byte(strings.TrimLeft(rest, blanks)), "", rest != ""
	case parsed.verb == "scan" || parsed.verb == "delete-range":
		parsed.end, rest, isValid = cutKey(rest)
		if word, afterWord := cutWord(rest); parsed.verb == "scan" && strings.EqualFold(word, "reverse") {
			parsed.isReversed, rest = true, afterWord
		}
	case parsed.verb == "add":
		parsed.delta, rest, isValid = cutInteger(rest)
		parsed.floor, rest = cutBound(rest, "floor")
		parsed.ceiling, rest = cutBound(rest, "ceiling")
	}
	if !isValid || strings.Trim(rest, blanks) != "" {
		return parsed, fmt.Errorf("malformed statement, expected %q", syntax)
	}
	return parsed, nil
}

// cutWord returns the first word of text, and the text from the blank after it.
func cutWord(text string) (word, rest string) {
	text = strings.TrimLeft(text, blanks)
	if index := strings.IndexAny(text, blanks); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

// cutInteger is cutWord for a decimal int64.
func cutInteger(text string) (number int64, rest string, isValid bool) {
	word, rest := cutWord(text)
	number, err := strconv.ParseInt(word, 10, 64)
	return number, rest, err == nil
}

// cutBound returns the integer after keyword, or nil and text if text does not begin with both.
func cutBound(text, keyword string) (bound *int64, rest string) {
	word, rest := cutWord(text)
	number, rest, isValid := cutInteger(rest)
	if !isValid || !strings.EqualFold(word, keyword) {
		return nil, text
	}
	return &number, rest
}

// cutKey is like cutWord, but also accepts a quoted Go string.
func cutKey(text string) (key []byte, rest string, isValid bool) {
	word, rest := cutWord(text)
	if !strings.HasPrefix(word, `"`) {
		return []byte(word), rest, word != ""
	}
	text = strings.TrimLeft(text, blanks)
	quoted, err := strconv.QuotedPrefix(text)
	if err != nil {
		return nil, "", false
	}
	key, err = keytext.Parse(quoted)
	rest = text[len(quoted):]
	return key, rest, err == nil && (rest == "" || strings.ContainsAny(rest[:1], blanks))
}

// readLine returns the next line without its LF or CRLF. It skips a line that
// exceeds the reader's buffer, and returns errLineTooLong for it.
func readLine(reader *bufio.Reader) (string, error) {
	line, err := reader.ReadSlice('\n')
	isTooLong := false
	for errors.Is(err, bufio.ErrBufferFull) {
		isTooLong = true
		_, err = reader.ReadSlice('\n')
	}
	switch {
	case isTooLong:
		return "", errLineTooLong
	case err != nil && (!errors.Is(err, io.EOF) || len(line) == 0):
		return "", err
	}
	return string(bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))), nil
}

package main

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/handoffdb/handoffdb/client"
)

// reply is the JSON result of a statement or a data command.
type reply struct {
	OK            bool   `json:"ok"`
	TransactionID string `json:"txn_id,omitempty"`
	Timestamp     string `json:"timestamp,omitempty"`
	Found         *bool  `json:"found,omitempty"`
	valueFields
	Rows           []rowFields `json:"rows,omitzero"`
	Error          string      `json:"error,omitempty"`
	Retryable      *bool       `json:"retryable,omitempty"`
	OutcomeUnknown bool        `json:"outcome_unknown,omitempty"`
	FailedKeys     []keyFields `json:"failed_keys,omitempty"`
}

// valueFields holds a value as text if it is UTF-8, and otherwise as base64.
type valueFields struct {
	Value       *jsonText `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
}

// keyFields is valueFields for a key.
type keyFields struct {
	Key       *jsonText `json:"key,omitempty"`
	KeyBase64 []byte    `json:"key_base64,omitempty"`
}

// newKeyFields omits an empty key.
func newKeyFields(key []byte) (fields keyFields) {
	if len(key) > 0 {
		fields.Key, fields.KeyBase64 = encodeBytes(key)
	}
	return fields
}

type rowFields struct {
	keyFields
	valueFields
}

func newRowFields(row client.Row) rowFields {
	fields := rowFields{keyFields: newKeyFields(row.Key)}
	fields.Value, fields.ValueBase64 = encodeBytes(row.Value)
	return fields
}

// jsonText is a JSON string without raw control characters. encoding/json leaves
// DEL and the C1 controls unescaped, and terminals interpret some of those.
type jsonText string

func (text jsonText) MarshalJSON() ([]byte, error) {
	var quoted bytes.Buffer
	if err := writeJSON(&quoted, string(text)); err != nil {
		return nil, err
	}
	escaped := make([]byte, 0, quoted.Len())
	for _, character := range strings.TrimSuffix(quoted.String(), "\n") {
		if unicode.IsControl(character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	return escaped, nil
}

// encodeBytes returns data as text if it is UTF-8, and otherwise as binary.
func encodeBytes(data []byte) (text *jsonText, binary []byte) {
	if !utf8.Valid(data) {
		return nil, data
	}
	return new(jsonText(data)), nil
}

// quoteIfNeeded returns data as it is if that is one printable word or phrase, and
// otherwise as a quoted Go string.
func quoteIfNeeded(data []byte) string {
	text := string(data)
	isPrintable := utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) })
	if text == "" || text[0] == '"' || strings.TrimSpace(text) != text || !isPrintable {
		return strconv.Quote(text)
	}
	return text
}

// quoteUnlessEmpty is quoteIfNeeded for a cell of a table that may be empty.
func quoteUnlessEmpty(data []byte) string {
	if len(data) == 0 {
		return ""
	}
	return quoteIfNeeded(data)
}

func newReadReply(value []byte, found bool) reply {
	result := reply{OK: true, Found: &found}
	if found {
		result.Value, result.ValueBase64 = encodeBytes(value)
	}
	return result
}

func newScanReply(rows iter.Seq2[client.Row, error]) (reply, error) {
	result := reply{OK: true, Rows: []rowFields{}}
	for row, err := range rows {
		if err != nil {
			return reply{}, err
		}
		result.Rows = append(result.Rows, newRowFields(row))
	}
	return result, nil
}

// newCommitReply omits the timestamp of a commit that was not logged.
func newCommitReply(txn *client.Txn) reply {
	if txn.GetCommitTimestamp() == 0 {
		return reply{OK: true}
	}
	return reply{OK: true, Timestamp: formatTimestamp(txn.GetCommitTimestamp())}
}

func newFailedReply(err error) reply {
	result := reply{Error: err.Error(), Retryable: new(client.IsRetryable(err))}
	if unknown, ok := errors.AsType[*client.OutcomeUnknownError](err); ok {
		result.TransactionID, result.OutcomeUnknown = unknown.TransactionID.String(), true
	}
	if failed, ok := errors.AsType[*client.ConditionError](err); ok {
		for _, key := range append([][]byte{failed.Key}, failed.OtherFailedKeys...) {
			result.FailedKeys = append(result.FailedKeys, newKeyFields(key))
		}
	}
	return result
}

package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
)

func TestParseStatement(t *testing.T) {
	for line, expected := range map[string]statement{
		"get k":                      {verb: "get", key: []byte("k")},
		" GET\tk  For  Update ":      {verb: "get", key: []byte("k"), forUpdate: true},
		"put k  two  words ":         {verb: "put", key: []byte("k"), value: []byte("two  words ")},
		"put k ":                     {verb: "put", key: []byte("k"), value: []byte{}},
		`put "a b\xff" "v"`:          {verb: "put", key: []byte("a b\xff"), value: []byte(`"v"`)},
		"delete k":                   {verb: "delete", key: []byte("k")},
		"add k -5":                   {verb: "add", key: []byte("k"), delta: -5},
		"add k -5 floor 0":           {verb: "add", key: []byte("k"), delta: -5, floor: new(int64(0))},
		"add k 5 Ceiling 9 ":         {verb: "add", key: []byte("k"), delta: 5, ceiling: new(int64(9))},
		"add k 5 floor -1 ceiling 0": {verb: "add", key: []byte("k"), delta: 5, floor: new(int64(-1)), ceiling: new(int64(0))},
		`scan a b Reverse`:           {verb: "scan", key: []byte("a"), end: []byte("b"), isReversed: true},
		`delete-range a b`:           {verb: "delete-range", key: []byte("a"), end: []byte("b")},
		`scan a ""`:                  {verb: "scan", key: []byte("a"), end: []byte{}},
		"commit ":                    {verb: "commit"},
	} {
		if actual, err := parseStatement(line); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("parseStatement(%q) = %+v, %v, expected %+v", line, actual, err, expected)
		}
	}
}

func TestParseStatementRejectsMalformedLines(t *testing.T) {
	for _, line := range []string{
		"select 1", "get", "get a b", "get a for", "put k", `put "k v`, `put "k"v`, "delete a b",
		"add k", "add k 1.5", "add k 9223372036854775808", "scan a", "scan a b c", "delete-range a", "delete-range a b reverse", "commit now",
		"add k 1 floor", "add k 1 floor x", "add k 1 floor 0 floor 1", "add k floor 0", "add k 1 limit 5", "add k 1 ceiling 9223372036854775808",
	} {
		if actual, err := parseStatement(line); err == nil {
			t.Errorf("parseStatement(%q) = %+v, expected an error", line, actual)
		}
	}
}

func TestReadLine(t *testing.T) {
	reader := bufio.NewReaderSize(strings.NewReader("a\r\n\n"+strings.Repeat("x", 100)+"\nb"), 16)
	for _, expected := range []inputLine{{text: "a"}, {}, {err: errLineTooLong}, {text: "b"}, {err: io.EOF}} {
		if text, err := readLine(reader); text != expected.text || !errors.Is(err, expected.err) {
			t.Errorf("readLine = %q, %v, expected %q, %v", text, err, expected.text, expected.err)
		}
	}
}

func TestValuesAreEncodedWithoutLossOrControlCharacters(t *testing.T) {
	testCases := []struct{ value, expectedJSON, expectedText string }{
		{"Zoë 5", `"value":"Zoë 5"`, "Zoë 5"},
		{"", `"value":""`, `""`},
		{"\x1b[2J\u009b\x7f", `"value":"\u001b[2J\u009b\u007f"`, `"\x1b[2J\u009b\x7f"`},
		{"\xff\x00", `"value_base64":"/wA="`, `"\xff\x00"`},
	}
	for _, testCase := range testCases {
		expected := `{"ok":true,"found":true,` + testCase.expectedJSON + "}"
		if actual, err := json.Marshal(newReadReply([]byte(testCase.value), true)); string(actual) != expected {
			t.Errorf("reply for %q is %s, %v, expected %s", testCase.value, actual, err, expected)
		}
		if actual := quoteIfNeeded([]byte(testCase.value)); actual != testCase.expectedText {
			t.Errorf("quoteIfNeeded(%q) = %s, expected %s", testCase.value, actual, testCase.expectedText)
		}
	}
}

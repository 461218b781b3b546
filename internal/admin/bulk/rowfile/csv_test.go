package rowfile

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatedExportYieldsNoChangedRow(t *testing.T) {
	for _, format := range []Format{FormatCSV, FormatJSONLines} {
		var file bytes.Buffer
		var expected []string
		writer := NewWriter(&file, format)
		for _, row := range [][2]string{{"alice", "1000"}, {"bin\xff", "\x00\x01\x02\x03"}, {"b,c", `1"2`}, {"Key", "Value"}, {"abcd", "1234"}, {"\x00", ""}} {
			require.NoError(t, writer.WriteRow([]byte(row[0]), []byte(row[1])))
			expected = append(expected, row[0]+"="+row[1])
		}
		require.NoError(t, writer.Flush())
		for length := range file.Len() + 1 {
			actual, _ := readAll(file.String()[:length], ReadOptions{Format: format})
			require.Equal(t, strings.Join(expected[:len(actual)], " "), strings.Join(actual, " "), "%q", file.String()[:length])
			require.True(t, length < file.Len() || len(actual) == len(expected), "the whole file yields %q", actual)
		}
	}
}

func TestAmbiguousCSVIsRefused(t *testing.T) {
	withHeader, withoutHeader := ReadOptions{Format: FormatCSV}, ReadOptions{Format: FormatCSV, HasNoHeader: true}
	for _, testCase := range []struct {
		options                          ReadOptions
		content, expected, expectedError string
	}{
		{withHeader, "key,value\r\r\nalice,100\r\r\n", "", "line 1: lines end with CR"},
		{withHeader, "key,value\na,1\nb,2\rc,3\n", "a=1", "line 3: lines end with CR"},
		{withHeader, "key,value\na,\"1\r\"\r\n", "a=1\r", ""},
		{withoutHeader, "Doe,Jo\t100\n", "", "line 1: any of"},
		{withoutHeader, "\"Doe,Jo\"\t100\nRoe,Al\t5\n", "Doe,Jo=100 Roe,Al=5", ""},
		{withHeader, "Key,Value\na,1\nKey,Value\n", "a=1", "line 3: row repeats the header"},
		{withHeader, "key,value\na,1\n\uFEFFVALUE ,key\n", "a=1", "line 3: row repeats the header"},
		{withoutHeader, "Key,Value\na,1\n", "", "line 1: row repeats the header"},
		{withoutHeader, "sep=;\r\na;1,5\r\n", "a=1,5", ""},
		{withoutHeader, "a;1\nsep=;\n", "a=1", "line 2: row declares a delimiter"},
		{withHeader, "key,value,encoding\na,1\nb,2", "a=1", "line 3: the file ends within"},
		{withHeader, "key,value,encoding\nalice,100,", "alice=100", ""},
		{withHeader, "key,value\nabcd,1000", "abcd=1000", ""},
	} {
		actual, err := readAll(testCase.content, testCase.options)
		require.Equal(t, testCase.expected, strings.Join(actual, " "), "%q", testCase.content)
		if testCase.expectedError == "" {
			require.NoError(t, err, "%q", testCase.content)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, "%q", testCase.content)
		}
	}
}

func TestMarksOfSpreadsheetsAreNoData(t *testing.T) {
	options := ReadOptions{Format: FormatCSV, HasNoHeader: true}
	actual, err := readAll("SEP=;\na;1\n\uFEFFb;2\n", options)
	require.Equal(t, []string{"a=1"}, actual)
	require.ErrorContains(t, err, "line 3: row begins with a byte order mark")
}

func TestDeclaredDelimiterAfterHeaderIsRefused(t *testing.T) {
	options := ReadOptions{Format: FormatCSV}
	for _, content := range []string{"key;value\na;1\nsep=;\nb;2\n", "key,value,encoding\na,1,\nSEP=,\nb,2\n"} {
		actual, err := readAll(content, options)
		require.Equal(t, []string{"a=1"}, actual, "%q", content)
		require.ErrorContains(t, err, "line 3: row declares a delimiter", "%q", content)
	}
	// An export writes the third field.
	actual, err := readAll("key,value,encoding\nsep=,,\n", options)
	require.NoError(t, err)
	require.Equal(t, []string{"sep=="}, actual)
}

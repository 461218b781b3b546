package rowfile

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

func readAll(content string, options ReadOptions) (rows []string, err error) {
	err = ReadRows(strings.NewReader(content), options, func(row Row) error {
		rows = append(rows, fmt.Sprintf("%s=%s", row.Key, row.Value))
		return nil
	})
	return rows, err
}

func TestWrittenRowsReadBackAfterConversionOfLineEndings(t *testing.T) {
	fragments := rapid.SampledFrom([]string{"a", " ", "\r", "\n", `"`, ",", ";", "\\", "\x00", "\xff", "é", "\uFEFF", "\uFFFD", "\u2028", "=", "-", "5", "sep="})
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom([]Format{FormatJSONLines, FormatCSV}).Draw(t, "format")
		var file bytes.Buffer
		var expected []string
		writer := NewWriter(&file, format)
		for range rapid.IntRange(0, 5).Draw(t, "rowCount") {
			key, value := strings.Join(rapid.SliceOfN(fragments, 1, 4).Draw(t, "key"), ""), strings.Join(rapid.SliceOfN(fragments, 0, 4).Draw(t, "value"), "")
			require.NoError(t, writer.WriteRow([]byte(key), []byte(value)))
			expected = append(expected, key+"="+value)
		}
		require.NoError(t, writer.Flush())
		for _, content := range []string{file.String(), strings.ReplaceAll(file.String(), "\n", "\r\n")} {
			actual, err := readAll(content, ReadOptions{Format: format})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestLargestRowReadsBack(t *testing.T) {
	key, value := make([]byte, api.MaxKeyBytes), make([]byte, api.MaxValueBytes)
	for _, format := range []Format{FormatJSONLines, FormatCSV} {
		var file bytes.Buffer
		writer := NewWriter(&file, format)
		require.NoError(t, writer.WriteRow(key, value))
		require.NoError(t, writer.Flush())
		actual, err := readAll(file.String(), ReadOptions{Format: format})
		require.NoError(t, err)
		require.True(t, len(actual) == 1 && actual[0] == fmt.Sprintf("%s=%s", key, value))
	}
}

func TestVariantsOfFiles(t *testing.T) {
	jsonLines, withHeader, withoutHeader := ReadOptions{Format: FormatJSONLines}, ReadOptions{Format: FormatCSV}, ReadOptions{Format: FormatCSV, HasNoHeader: true}
	for _, testCase := range []struct {
		options                 ReadOptions
		content                 string
		expected, expectedError string
	}{
		{jsonLines, "\uFEFF{ \"value\": 1.50, \"key\": \"a\" }\r\n\r\n\uFEFF{\"key_base64\":\"Yg==\",\"value\":\"\"}", "a=1.50 b=", ""},
		{jsonLines, "\n" + `{"key":"a"}`, "", `line 2: row has no "value"`},
		{jsonLines, `{"key":"a","value":null}`, "", "expected a string"},
		{jsonLines, `{"key":"a","value":"1","value":"2"}`, "", "duplicate"},
		{jsonLines, `{"key":"a","value":"1","note":"2"}`, "", `field "note"`},
		{jsonLines, `{"key":"a","value":"\ud800"}`, "", "surrogate"},
		{jsonLines, "{\"key\":\"a\",\"value\":\"\xe9\"}", "", "not UTF-8"},
		{jsonLines, `{"key":"a","value":"1"}{"key":"b","value":"2"}`, "", "text follows"},
		{jsonLines, `{"key":"a","value":"1}`, "", "line 1: "},
		{jsonLines, `{"key":"","value":"1"}`, "", "key has 0 bytes"},
		{jsonLines, "key,value\n", "", "--format csv"},
		{jsonLines, strings.Repeat("x", maxRecordBytes+1), "", "line 1: row has over"},
		{withHeader, "\uFEFFsep=;\r\n Value ;KEY;\r\n1,5;a;\r\n;;\r\n", "a=1,5", ""},
		{withHeader, "\xff\xfek\x00e\x00y\x00\t\x00v\x00a\x00l\x00u\x00e\x00\n\x00a\x00\t\x00\xe9\x00", "a=é", ""},
		{withHeader, "key,value\r\na,\"1\r\n2\n3\"\r\n", "a=1\r\n2\n3", ""},
		{withHeader, "key,value\na,\"1\n2\"\nb,1,000\n", "a=1\n2", "line 4: field 3"},
		{withHeader, "key,value\na\n", "", "line 2: row has 1 fields"},
		{withHeader, "key,value\na,\"1\nb,2\n", "", "line 2: "},
		{withHeader, "key,value\na,\"" + strings.Repeat("1\n", maxRecordBytes), "", "line 2: row has over"},
		{withHeader, "\uFEFFkey,value\na,\xe9\n", "", "line 2: text is not UTF-8"},
		{withHeader, "key,value\na,1\nkey,value\n", "a=1", "line 3: row repeats the header"},
		{withHeader, "key, value\na,1\nb, 2\n", "a=1", "line 3: field 2"},
		{withHeader, "key,value\ra,1\r", "", "lines end with CR"},
		{withHeader, "", "", "file is empty"},
		{ReadOptions{Format: FormatCSV, IgnoresOtherColumns: true}, "note,key,value\nx,a,1\nx,b,1,000\n", "a=1", "line 3: field 4"},
		{withHeader, "a,1\n", "", "--no-header"},
		{withoutHeader, "a|b,1\nc,2", "", "line 1: any of"},
		{withoutHeader, "\r\na;10,50\nb;7,25", "", "line 2: any of"},
		{withoutHeader, "a|b\t1", "", "line 1: any of"},
		{withoutHeader, "\"a|b\",1\nc|d,2", "a|b=1 c|d=2", ""},
		{withoutHeader, "\t\n\na;\"10,50\"\nb;7,25", "a=10,50 b=7,25", ""},
		{withoutHeader, "a,1;2", "a=1;2", ""},
		{withoutHeader, "\xfe\xff\x00a\x00," + strings.Repeat("\xd8\x3d\xde\x00\xff\xfd", 3000), "a=" + strings.Repeat("\U0001F600\uFFFD", 3000), ""},
		{withoutHeader, "\xff\xfea\x00,\x001\x00\n\x00b\x00,\x00\x00\xd8x\x00", "a=1", "line 2: text is malformed UTF-16"},
		{withoutHeader, "\xff\xfea\x00,\x001", "", "line 1: text is malformed UTF-16"},
		{jsonLines, "\xff\xfe{\x00\x00\xdc}\x00", "", "line 1: text is malformed UTF-16"},
		{withoutHeader, "a\t1\n", "a=1", ""},
	} {
		actual, err := readAll(testCase.content, testCase.options)
		require.Equal(t, testCase.expected, strings.Join(actual, " "), "%.80q", testCase.content)
		if testCase.expectedError == "" {
			require.NoError(t, err, "%.80q", testCase.content)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, "%.80q", testCase.content)
		}
	}
}

func TestCSVHasNoFormulas(t *testing.T) {
	var file bytes.Buffer
	writer := NewWriter(&file, FormatCSV)
	require.NoError(t, writer.WriteRow([]byte("+15550100"), []byte("-5")))
	require.NoError(t, writer.WriteRow([]byte("a"), []byte("=A1")))
	require.NoError(t, writer.Flush())
	require.Equal(t, "key,value,encoding\n+15550100,-5,\nYQ==,PUEx,base64\n", file.String())
}

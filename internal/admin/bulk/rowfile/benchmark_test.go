package rowfile

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkReadRows(b *testing.B) {
	const rowCount = 100_000
	for _, format := range []Format{FormatJSONLines, FormatCSV} {
		var file bytes.Buffer
		writer := NewWriter(&file, format)
		for index := range rowCount {
			require.NoError(b, writer.WriteRow(fmt.Appendf(nil, "account/%010d", index), []byte(strings.Repeat("x", 100))))
		}
		require.NoError(b, writer.Flush())
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, ReadRows(bytes.NewReader(file.Bytes()), ReadOptions{Format: format}, func(Row) error { return nil }))
			}
			b.ReportMetric(float64(b.N)*rowCount/b.Elapsed().Seconds(), "rows/s")
		})
	}
}

package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

func TestDigestDependsOnKeysOfCommitButNotOnItsPartitions(t *testing.T) {
	computeDigest := func(parts ...changes.Change) string {
		digester := NewDigester()
		for _, part := range parts {
			digester.AddCommit(1, api.TransactionID{1}, []changes.Change{part})
		}
		return digester.GetDigest()
	}
	newRangeDelete := func(start, end string) changes.Change {
		return changes.Change{Kind: changes.KindDeleteRange, Key: []byte(start), End: []byte(end)}
	}
	debit, credit := changes.Change{Kind: changes.KindAdd, Key: []byte("alice")}, changes.Change{Kind: changes.KindAdd, Key: []byte("zoe")}
	expected := computeDigest(newRangeDelete("b", ""), debit, credit)
	require.Equal(t, expected, computeDigest(debit, newRangeDelete("b", "m"), newRangeDelete("m", ""), credit))
	require.NotEqual(t, expected, computeDigest(newRangeDelete("b", ""), credit))
	require.NotEqual(t, expected, computeDigest(debit, newRangeDelete("m", ""), credit))
}

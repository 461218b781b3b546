package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// A shard that has lost one partition's part of a payment keeps its digest.
func TestKnownIssueDigestIgnoresLostPartOfCommit(t *testing.T) {
	computeDigest := func(partCount int) string {
		digester := NewDigester()
		for range partCount {
			digester.AddCommit(1, api.TransactionID{1})
		}
		return digester.GetDigest()
	}
	require.Equal(t, computeDigest(2), computeDigest(1))
}

package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/protocol/requests"
)

func TestEveryDeclaredServiceHasHandler(t *testing.T) {
	m := newFixture(t).manager
	for handler := requests.HandlerTransactions; handler < requests.HandlerCount; handler++ {
		require.NotNil(t, m.handlers[handler], "handler %d", handler)
	}
}

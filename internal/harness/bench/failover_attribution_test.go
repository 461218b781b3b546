package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestFailoverIsBlamedAfterItsWinnerHasHandedOn(t *testing.T) {
	attempt, query := period{time.UnixMilli(100), time.UnixMilli(200)}, period{time.UnixMilli(300), time.UnixMilli(310)}
	for _, testCase := range []struct {
		ageMilliseconds, failoverAgeMilliseconds int64
		kind                                     api.TakeoverKind
		expected                                 string
	}{
		{145, 150, api.TakeoverKind_TAKEOVER_KIND_PLANNED, takeoverFailover},
		{50, 150, api.TakeoverKind_TAKEOVER_KIND_PLANNED, takeoverFailover},
		{145, 500, api.TakeoverKind_TAKEOVER_KIND_PLANNED, takeoverPlanned},
		{145, 150, api.TakeoverKind_TAKEOVER_KIND_UNPLANNED, takeoverPlanned},
	} {
		takeover := &api.Takeover{AgeUs: testCase.ageMilliseconds * 1000, FailoverAgeUs: testCase.failoverAgeMilliseconds * 1000, Kind: testCase.kind}
		require.Equal(t, testCase.expected, classifyTakeover(takeover, query, attempt), "takeover %v", takeover)
	}
}

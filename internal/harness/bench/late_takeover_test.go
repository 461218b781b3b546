package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestPreviousLeaderDatesTermOfAttempt(t *testing.T) {
	attempt, query := period{time.UnixMilli(100), time.UnixMilli(200)}, period{time.UnixMilli(300), time.UnixMilli(310)}
	for _, testCase := range []struct {
		ageMilliseconds, previousAgeMilliseconds int64
		isFailover                               bool
		expected                                 string
	}{
		{50, 500, true, takeoverEarlier}, {50, 500, false, takeoverEarlier}, {205, 500, true, takeoverEarlier},
		{50, 205, true, takeoverUnknown}, {50, 150, false, takeoverUnknown},
		{150, 500, true, takeoverFailover}, {150, 500, false, takeoverPlanned}, {205, 500, false, takeoverPlanned},
	} {
		takeover := &api.Takeover{AgeUs: testCase.ageMilliseconds * 1000, PreviousLeaderAgeUs: testCase.previousAgeMilliseconds * 1000, IsFailover: testCase.isFailover}
		require.Equal(t, testCase.expected, classifyTakeover(takeover, query, attempt), "takeover %v", takeover)
	}
}

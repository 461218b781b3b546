package leaderwatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

func TestWatchIsAnsweredWithLaterChangesOrAfterItsDelay(t *testing.T) {
	var now time.Duration
	loop := eventloop.New(func() time.Duration { return now }, func() {})
	runFor := func(duration time.Duration) {
		for endTime := now + duration; now < endTime; now += time.Millisecond {
			loop.RunTurn()
		}
	}
	publisher := NewPublisher(loop, 1000)
	var answers []*api.Routes
	startWatch := func(version uint64) {
		publisher.HandleWatch(version, func(routes *api.Routes) { answers = append(answers, routes) })
	}
	first, second, third := &api.LeaderHint{PartitionId: 1}, &api.LeaderHint{PartitionId: 2}, &api.LeaderHint{PartitionId: 3}
	publisher.RecordLeader(first)
	startWatch(0)
	startWatch(publisher.GetVersion() + 1)
	require.Len(t, answers, 2, "answers to versions that the publisher has not issued")
	require.Equal(t, []*api.LeaderHint{first}, answers[0].Leaders)
	require.Equal(t, []*api.LeaderHint{first}, answers[1].Leaders)

	startWatch(answers[0].LeaderVersion)
	runFor(time.Second)
	require.Len(t, answers, 2, "answers without a change")
	publisher.RecordLeader(second)
	publisher.RecordLeader(third)
	runFor(2 * pushInterval)
	require.Len(t, answers, 3)
	require.Equal(t, []*api.LeaderHint{second, third}, answers[2].Leaders)

	startWatch(answers[2].LeaderVersion)
	runFor(api.MaxLeaderWatchDelay + pushInterval)
	require.Len(t, answers, 4)
	require.Empty(t, answers[3].Leaders)
}

package client

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestSnapshotCloseFollowsFailoverAndSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 pin", &api.Response{Timestamp: 5})
		snapshot, err := s.client.OpenSnapshot(s.ctx, []byte("a"), []byte("c"))
		s.requireSuccess(err)
		// The child is outside the snapshot's range, but has inherited the pin.
		s.Expect(
			step{Request: "n1 p1 unpin"},
			step{Request: "n1 p1 unpin", Response: s.splitFirstPartition()},
			step{Request: "n1 p1/2 unpin", Response: acknowledged},
			step{Request: "n1 p3/2 unpin", IsDisconnected: true},
			step{Request: "n2 p3/2 unpin", Response: acknowledged},
		)
		snapshot.Close()
		time.Sleep(time.Minute)
	})
}

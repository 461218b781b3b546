package purge

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestTreeStaysWholeAfterACutOfOneLink(t *testing.T) {
	for name, testCase := range map[string]struct {
		link    [2]uint64
		downIDs []uint64
	}{
		"root and its first child":    {[2]uint64{1, 2}, nil},
		"root and its second child":   {[2]uint64{1, 3}, nil},
		"inner node and leaf":         {[2]uint64{2, 6}, nil},
		"and then the root fails":     {[2]uint64{1, 2}, []uint64{1}},
		"and then a substitute fails": {[2]uint64{1, 2}, []uint64{3}},
		"and then two levels fail":    {[2]uint64{1, 2}, []uint64{1, 2, 3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c, isCut := newTestCluster(30), false
			for id, a := range c.aggregators {
				send := a.send
				a.send = func(toID uint64, message *peerpb.PeerMessage) {
					if !isCut || testCase.link != [2]uint64{min(id, toID), max(id, toID)} {
						send(toID, message)
					}
				}
			}
			c.requireProgress(t)
			isCut = true
			c.requireProgress(t)
			for _, id := range testCase.downIDs {
				c.isDown[id] = true
			}
			c.requireProgress(t)
			isCut = false
			clear(c.isDown)
			c.requireProgress(t)
		})
	}
}

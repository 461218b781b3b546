package snapshot

import (
	"context"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/router"
)

// depthSuspender records how many tasks were suspended at once.
type depthSuspender struct{ depth, maxDepth int }

func (d *depthSuspender) Suspend() {
	d.depth++
	d.maxDepth = max(d.maxDepth, d.depth)
}

func (d *depthSuspender) Resume(context.Context) { d.depth-- }

func TestOnlyCallerOfSnapshotUsesItsSuspender(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, m := range s.Machines[1:] {
			m.CrashProcess(sim.CrashKill)
		}
		suspender := &depthSuspender{}
		opening := s.Control.StartTask(func() error {
			snapshot, err := s.Store.OpenSnapshot(router.WithSuspender(s.NewContext(), suspender), nil, nil, client.WithTimeout(30*time.Second))
			if err == nil {
				snapshot.Close()
			}
			return err
		})
		s.SleepFor(15 * time.Second)
		for _, m := range s.Machines[1:] {
			m.StartProcess()
		}
		s.RequireSuccess("open the snapshot", s.WaitForTask("the snapshot", opening))
		s.Require(suspender.maxDepth == 1, "%d tasks were suspended at once, expected 1", suspender.maxDepth)
	})
}

package sim

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestCorrectedClockRefusesOnlyExpiredTransactions(t *testing.T) {
	config := newScriptConfig()
	config.settings.Retention = 2 * time.Second
	runScript(t, config, func(s *script) {
		s.getMachine(1).clockOffset, s.control.clockOffset = time.Hour, time.Hour
		token, credit := s.beginAtFirstKey(), client.Add([]byte("b"), 1)
		s.requireSuccess("commit", s.store.CommitDetached(s.newContext(), token, credit))
		for range 10 {
			s.putValue(firstKey, "ahead")
			s.sleepFor(time.Second)
		}
		s.getMachine(1).clockOffset, s.control.clockOffset = 0, 0
		s.sleepFor(10 * time.Second)
		s.store = s.control.connectClient(s.getClientConfig())
		s.putValue(firstKey, "corrected")
		s.requireStatus(s.commitKeys(secondKey, []byte("c")), client.StatusCommitted)
		err := s.store.CommitDetached(s.newContext(), token, credit)
		s.require(errors.Is(err, client.ErrOutcomeExpired), "the resent commit returned %v, expected an expired outcome", err)
		s.requireValue(s.store, []byte("b"), "1")
	})
}

// runClockSeed is runSeed with a short retention, and with clocks that are ahead for longer than that.
func runClockSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c, hasLongClockJumps: true}, hasShortRetention: true}
		r.drawWorkload()
		config := r.drawClusterConfig()
		r.startNodes(config)
		r.connectClients()
		jump := drawElement(r.scheduler, 10*time.Second, time.Hour, 1000*time.Hour)
		advanceClock := func(offset *time.Duration) {
			if r.drawBool(0.7) {
				*offset += jump
				r.schedulePending(config.settings.Retention+r.drawDuration(time.Second, 4*time.Second), func() { *offset -= jump })
			}
		}
		r.schedulePending(r.drawDuration(0, 300*time.Millisecond), func() {
			for _, m := range r.machines {
				advanceClock(&m.clockOffset)
			}
			for _, h := range r.workloadHosts {
				advanceClock(&h.clockOffset)
			}
		})
		r.runWorkloadUnderFaults()
		r.checkResults()
		h, store := r.workloadHosts[len(r.workloadHosts)-1], r.clients[len(r.clients)-1]
		for _, key := range append([]string{"\x01"}, config.splitKeys...) {
			r.waitUntil("a connected client commits", func() error {
				return r.waitForTask("a put", h.startTask(func() error { return store.Put(h.ctx, []byte(key), nil) }))
			})
		}
	})
}

func TestClockSeeds(t *testing.T) {
	runSeeds(t, runClockSeed, *seedCount/20, []string{"outcome_purges"})
}

// Expected to fail: the commit must succeed. A client of format version 1 or 2 ignores the reported
// watermark, and takes the start time of an ID from its clock, as newPutCommit does.
func TestKnownIssueCorrectedClockRefusesReleasedClient(t *testing.T) {
	config := newScriptConfig()
	config.settings.Retention = 2 * time.Second
	runScriptSeeds(t, config, 1, func(s *script) {
		s.getMachine(1).clockOffset, s.control.clockOffset = time.Hour, time.Hour
		for range 10 {
			s.putValue(firstKey, "ahead")
			s.sleepFor(time.Second)
		}
		s.getMachine(1).clockOffset, s.control.clockOffset = 0, 0
		s.sleepFor(10 * time.Second)
		_, commit := s.newPutCommit("corrected")
		response, err := s.callNode(1, commit)
		s.requireSuccess("send the commit", err)
		s.expectKnownIssue(response.GetOutcome().GetState() == api.TransactionState_TRANSACTION_STATE_EXPIRED, response)
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestCommitWithManyColdRowsDelaysNoOtherPartition(t *testing.T) {
	const rowCount, readLatency, maxPutDuration = 2000, time.Millisecond, 40 * time.Millisecond
	newOperations := map[string]func(key []byte) client.Operation{
		"additions":  func(key []byte) client.Operation { return client.Add(key, 1) },
		"conditions": client.RequirePresent,
	}
	for name, expected := range map[string]string{"additions": "2", "conditions": "1"} {
		t.Run(name, func(t *testing.T) {
			config := newScriptConfig()
			config.settings.WriteBufferBytes, config.settings.StepBytes = 1, 128<<10
			runScriptSeeds(t, config, 2, func(s *script) {
				var puts []client.Operation
				operations := []client.Operation{client.Add([]byte("payer"), -rowCount)}
				for index := range rowCount {
					key := fmt.Appendf(nil, "c/cold%04d", index)
					puts, operations = append(puts, client.Put(key, []byte("1"))), append(operations, newOperations[name](key))
				}
				s.requireSuccess("load", s.store.Apply(s.newContext(), puts...))
				s.sleepFor(time.Second)
				for _, m := range s.machines {
					m.coldRows = coldRows{[]byte("cold"), readLatency, map[string]time.Duration{}}
				}
				task := s.control.startTask(func() error { return s.store.Apply(s.newContext(), operations...) })
				for endTime := s.now + 3*time.Second; s.now < endTime; {
					s.requireMaxDuration("a put beside the commit", maxPutDuration, func() { s.putValue(secondKey, "1") })
				}
				s.requireSuccess("commit", s.waitForTask("the commit", task))
				for _, m := range s.machines {
					m.coldRows = coldRows{}
				}
				s.requireValue(s.store, []byte("c/cold1999"), expected)
			})
		})
	}
}

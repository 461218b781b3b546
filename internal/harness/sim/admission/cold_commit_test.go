package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestCommitWithManyColdRowsDelaysNoOtherPartition(t *testing.T) {
	t.Parallel()
	const rowCount, readLatency, maxPutDuration = 2000, time.Millisecond, 40 * time.Millisecond
	newOperations := map[string]func(key []byte) client.Operation{
		"additions":  func(key []byte) client.Operation { return client.Add(key, 1) },
		"conditions": client.RequirePresent,
	}
	for name, expected := range map[string]string{"additions": "2", "conditions": "1"} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewScriptConfig()
			config.Settings.WriteBufferBytes, config.Settings.StepBytes = 1, 128<<10
			sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
				var puts []client.Operation
				operations := []client.Operation{client.Add([]byte("payer"), -rowCount)}
				for index := range rowCount {
					key := fmt.Appendf(nil, "c/cold%04d", index)
					puts, operations = append(puts, client.Put(key, []byte("1"))), append(operations, newOperations[name](key))
				}
				s.RequireSuccess("load", s.Store.Apply(s.NewContext(), puts...))
				s.SleepFor(time.Second)
				for _, m := range s.Machines {
					m.ColdRows = sim.ColdRows{Marker: []byte("cold"), Latency: readLatency, LoadTimes: map[string]time.Duration{}}
				}
				task := s.Control.StartTask(func() error { return s.Store.Apply(s.NewContext(), operations...) })
				for endTime := s.Now + 3*time.Second; s.Now < endTime; {
					s.RequireMaxDuration("a put beside the commit", maxPutDuration, func() { s.PutValue(sim.SecondKey, "1") })
				}
				s.RequireSuccess("commit", s.WaitForTask("the commit", task))
				for _, m := range s.Machines {
					m.ColdRows = sim.ColdRows{}
				}
				s.RequireValue(s.Store, []byte("c/cold1999"), expected)
			})
		})
	}
}

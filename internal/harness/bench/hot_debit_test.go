package bench

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestRundownFindsWrongRefusals(t *testing.T) {
	newSample := func(start, end time.Duration, amount int64, err error) workload.Sample {
		return workload.Sample{Payment: workload.Payment{Amount: amount}, ArrivalTime: time.Time{}.Add(start), Latency: end - start, Err: err}
	}
	refusal := newSample(2, 4, 5, &client.ConditionError{})
	for _, testCase := range []struct {
		name          string
		other         workload.Sample
		expectedCount int
	}{
		{"concurrent debit leaves too little", newSample(3, 9, 6, nil), 0},
		{"debit with an unknown outcome may leave too little", newSample(1, 9, 6, workload.ErrOutcomeUnknown), 0},
		{"earlier debit leaves exactly enough", newSample(0, 1, 5, nil), 1},
		{"other debit aborts", newSample(1, 9, 6, &client.AbortedError{}), 1},
		{"other debit begins later", newSample(5, 9, 6, nil), 1},
	} {
		if actual := summarizeRundown([]workload.Sample{refusal, testCase.other}, 10).WrongRefusals; actual != testCase.expectedCount {
			t.Errorf("%s: %d wrong refusals, expected %d", testCase.name, actual, testCase.expectedCount)
		}
	}
}

package history

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

// modelState is the content of a store. An absent key has an empty value.
type modelState map[string]Operation

var modelKeys = []string{"x", "y", "z"}

func (s modelState) listRows() (rows []Row) {
	for _, key := range modelKeys {
		if value := s[key].Value; value != "" {
			rows = append(rows, Row{key, value})
		}
	}
	return rows
}

// storeModel treats each transaction as one operation on the whole store, so
// that linearizability is strict serializability.
var storeModel = porcupine.Model{
	Init:  func() any { return modelState{} },
	Equal: func(a, b any) bool { return fmt.Sprint(a) == fmt.Sprint(b) },
	Step: func(before, input, _ any) (bool, any) {
		state := maps.Clone(before.(modelState))
		for _, operation := range input.(*Transaction).Operations {
			switch current := state[operation.Key]; {
			case operation.Kind == OperationGet && operation.Value != current.Value,
				operation.Kind == OperationScan && !slices.Equal(operation.Rows, state.listRows()),
				operation.Kind == OperationWrite && operation.Version < current.Version:
				return false, nil
			case operation.Kind == OperationWrite:
				state[operation.Key] = operation
			}
		}
		return true, state
	},
}

// generateHistory executes random transactions serially and gives them
// overlapping intervals. Each read uses an older state with staleProbability.
func generateHistory(random *rand.Rand, transactionCount int, staleProbability float64) *History {
	const spacing, maxOverlap, retainedStateCount = 1000, 5000, 4
	states := []modelState{{}}
	transactions := make([]*Transaction, transactionCount)
	for index := range transactions {
		writes := modelState{}
		var operations []Operation
		for range 1 + random.IntN(3) {
			visible := maps.Clone(states[len(states)-1])
			if random.Float64() < staleProbability {
				visible = maps.Clone(states[random.IntN(len(states))])
			}
			maps.Copy(visible, writes)
			key := modelKeys[random.IntN(len(modelKeys))]
			switch choice := random.IntN(4); choice {
			case 0:
				operations = append(operations, newGet(key, visible[key].Value))
			case 1:
				operations = append(operations, newScan(visible.listRows()...))
			default:
				value := [...]string{"", fmt.Sprintf("%d.%d", index, len(operations))}[choice-2]
				writes[key] = newWrite(key, int64(index+1), value)
				operations = append(operations, writes[key])
			}
		}
		next := maps.Clone(states[len(states)-1])
		maps.Copy(next, writes)
		states = append(states[max(0, len(states)-retainedStateCount):], next)
		// Starts are even and ends are odd, so no start equals an end.
		point := Tick(maxOverlap + index*spacing)
		transactions[index] = newCommit(2*(point-Tick(random.IntN(maxOverlap))), 2*(point+Tick(random.IntN(maxOverlap)))+1, operations...)
	}
	slices.SortFunc(transactions, func(a, b *Transaction) int { return cmp.Compare(a.Start, b.Start) })
	return newHistory(transactions...)
}

func TestCheckAgreesWithPorcupine(t *testing.T) {
	const seedCount = 5000
	invalidCount := 0
	for seed := range uint64(seedCount) {
		history := generateHistory(rand.New(rand.NewPCG(seed, 0)), 8, 0.3)
		var operations []porcupine.Operation
		for _, transaction := range history.Transactions {
			operations = append(operations, porcupine.Operation{Input: transaction, Call: int64(transaction.Start), Return: int64(transaction.End)})
		}
		isValid, err := porcupine.CheckOperations(storeModel, operations), Check(history).Err()
		if isValid != (err == nil) {
			t.Errorf("seed %d: porcupine reported valid = %t, Check reported %v", seed, isValid, err)
		}
		if !isValid {
			invalidCount++
		}
	}
	if invalidCount < seedCount/10 || invalidCount > seedCount*9/10 {
		t.Errorf("%d of %d histories are invalid, expected between 10%% and 90%%", invalidCount, seedCount)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, transactionCount := range []int{50, 1_000_000} {
		b.Run(fmt.Sprint(transactionCount), func(b *testing.B) {
			history := generateHistory(rand.New(rand.NewPCG(1, 0)), transactionCount, 0)
			for b.Loop() {
				if err := Check(history).Err(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

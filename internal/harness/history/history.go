// Package history records what clients send and receive, and checks the record
// against the store's guarantees.
//
// A Workload runs random transactions through the public client or the gRPC gateway,
// and records them. Check verifies a History. It relies on three properties that the
// Workload provides:
//
//   - No two puts of a key have the same value.
//   - Operation.Version orders the committed writes of a key.
//   - A key that receives Add receives no other write, and the deltas of a key
//     differ in their lowest set bit.
//
// The package takes time and background tasks only from package platform, so it
// is deterministic under the simulator.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// Tick is a logical time. Every recorded event has a higher Tick than the events
// before it, so real-time order does not depend on a clock's resolution.
type Tick int64

// Kind selects the guarantee that applies to a transaction.
type Kind string

// Snapshots are at least serializable. They include every commit acknowledged before they
// began, and none invoked after they were opened. All other kinds are strictly
// serializable.
const (
	KindInteractive Kind = "interactive"
	KindApply       Kind = "apply"
	KindGet         Kind = "get"
	KindSnapshot    Kind = "snapshot"
)

// Outcome is a client's result or the answer to a status query.
type Outcome string

// OutcomeUnknown also stands for the status answers undecided and prepared.
const (
	OutcomeUnknown   Outcome = "unknown"
	OutcomeCommitted Outcome = "committed"
	OutcomeAborted   Outcome = "aborted"
	OutcomeExpired   Outcome = "expired"
)

func (o Outcome) isFinal() bool { return o == OutcomeCommitted || o == OutcomeAborted }

// OperationKind names what an Operation does.
type OperationKind string

// An empty Operation.Value stands for an absent key: OperationWrite is then a
// delete, and OperationRequire requires absence.
const (
	OperationGet            OperationKind = "get"
	OperationScan           OperationKind = "scan"
	OperationWrite          OperationKind = "write"
	OperationAdd            OperationKind = "add"
	OperationRequire        OperationKind = "require"
	OperationRequirePresent OperationKind = "require-present"
)

// Row is one result of a scan.
type Row struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// Operation is a read that returned, or a write or condition that was submitted.
type Operation struct {
	Kind  OperationKind `json:"kind"`
	Key   string        `json:"key"`
	Value string        `json:"value,omitempty"`
	// End and Rows belong to a scan of [Key, End).
	End  string `json:"end,omitempty"`
	Rows []Row  `json:"rows,omitempty"`
	// Version orders a write among the writes of Key.
	Version int64  `json:"version,omitempty"`
	Delta   int64  `json:"delta,omitempty"`
	Floor   *int64 `json:"floor,omitempty"`
	Ceiling *int64 `json:"ceiling,omitempty"`
	// Returned is when a get or scan returned.
	Returned Tick `json:"returned,omitempty"`
}

// StatusAnswer is the answer to one status query.
type StatusAnswer struct {
	Outcome    Outcome `json:"outcome"`
	IsSettling bool    `json:"settling,omitempty"`
	Returned   Tick    `json:"returned"`
}

// Transaction is one attempt of a transaction, or a read outside a transaction.
type Transaction struct {
	// Index is the position in History.Transactions. Violations print it as T<Index>.
	Index  int    `json:"index"`
	Worker int    `json:"worker"`
	Kind   Kind   `json:"kind"`
	ID     string `json:"id,omitempty"`
	// UsesGateways marks a transaction that ran through the gRPC gateways.
	UsesGateways bool `json:"gateway,omitempty"`
	// StartTime relates the transaction to server logs. Check ignores it.
	StartTime time.Time `json:"start_time"`
	Start     Tick      `json:"start"`
	// Opened is when OpenSnapshot returned, or when a scan outside a transaction
	// yielded its first row. It is 0 otherwise.
	Opened Tick `json:"opened,omitempty"`
	// CommitStart is when the commit was invoked, or 0 if it never was.
	CommitStart Tick        `json:"commit_start,omitempty"`
	End         Tick        `json:"end"`
	Operations  []Operation `json:"operations"`
	// Outcome is the client's result. A transaction without a commit is aborted.
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	// FailedKeys and PassedKeys are those whose conditions or bounds the store reported with a failure.
	FailedKeys []string       `json:"failed_keys,omitempty"`
	PassedKeys []string       `json:"passed_keys,omitempty"`
	Statuses   []StatusAnswer `json:"statuses,omitempty"`
}

// History is the record of one run that started with none of its keys present.
type History struct {
	Transactions []*Transaction
	// HasStrictSnapshots requires snapshots to be strictly serializable, as they are at format version 3.
	HasStrictSnapshots bool
}

// Save writes the history to path, one transaction per line of JSON. JSON
// replaces bytes that are not UTF-8, so keys should be text.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, transaction := range h.Transactions {
		if err := encoder.Encode(transaction); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(writer.Flush(), file.Close())
}

// Load reads a file written by Save.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history := &History{}
	for decoder := json.NewDecoder(file); ; {
		transaction := &Transaction{}
		if err := decoder.Decode(transaction); errors.Is(err, io.EOF) {
			return history, nil
		} else if err != nil {
			return nil, fmt.Errorf("decode transaction %d of %s: %w", len(history.Transactions), path, err)
		}
		if transaction.Index != len(history.Transactions) {
			return nil, fmt.Errorf("transaction %d of %s has index %d", len(history.Transactions), path, transaction.Index)
		}
		history.Transactions = append(history.Transactions, transaction)
	}
}

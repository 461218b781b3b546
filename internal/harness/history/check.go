package history

import (
	"errors"
	"fmt"
	"math"
	"strings"
)

// maxViolationCount bounds a report, since one defect often causes thousands.
const maxViolationCount = 20

// Anomaly classifies a violation.
type Anomaly string

// The anomalies that Check reports.
const (
	AnomalyStatus           Anomaly = "status disagreement"
	AnomalyUnsettled        Anomaly = "unsettled outcome"
	AnomalyAbortedRead      Anomaly = "aborted read"
	AnomalyIntermediateRead Anomaly = "intermediate read"
	AnomalyUncommittedRead  Anomaly = "uncommitted read"
	AnomalyLaterCommit      Anomaly = "snapshot includes a later commit"
	AnomalyUnwrittenValue   Anomaly = "unwritten value"
	AnomalyStaleRead        Anomaly = "stale read or lost commit"
	AnomalyOwnWrite         Anomaly = "own write not read"
	AnomalyMalformedScan    Anomaly = "malformed scan"
	AnomalyLostUpdate       Anomaly = "lost update"
	AnomalyCounter          Anomaly = "add not applied exactly once"
	AnomalyCondition        Anomaly = "wrong condition result"
	AnomalyCycle            Anomaly = "dependency cycle"
)

// Violation is one broken guarantee.
type Violation struct {
	Anomaly     Anomaly `json:"anomaly"`
	Explanation string  `json:"explanation"`
}

// Report is the result of Check.
type Report struct {
	CommittedCount int `json:"committed"`
	AbortedCount   int `json:"aborted"`
	// GatewayCommittedCount is the part of CommittedCount that ran through gateways.
	GatewayCommittedCount int `json:"gateway_committed"`
	// UnknownCount counts the commits whose outcome only a status query revealed.
	UnknownCount      int         `json:"unknown_outcomes"`
	SnapshotCount     int         `json:"snapshots"`
	StatusAnswerCount int         `json:"status_answers"`
	Violations        []Violation `json:"violations,omitempty"`
}

// Err returns an error that lists the violations, or nil if there are none.
func (r Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	lines := make([]string, len(r.Violations))
	for index, violation := range r.Violations {
		lines[index] = fmt.Sprintf("%s: %s", violation.Anomaly, violation.Explanation)
	}
	return errors.New(strings.Join(lines, "\n"))
}

// resolution is a transaction's outcome after all status answers.
type resolution struct {
	outcome Outcome
	// acknowledged is when a client first learned the outcome.
	acknowledged Tick
}

type checker struct {
	transactions []*Transaction
	resolutions  []resolution
	keys         map[string]*keyHistory
	sortedKeys   []*keyHistory
	graph        *graph
	report       Report
}

// Check verifies history in time about linear in its size. Every violation that
// it reports is real. It may miss one that depends on a read of an absent key
// for which neither real time nor dependencies determine the version read, and
// it checks bounds and failed conditions against real-time order only.
func Check(history *History) Report {
	c := &checker{transactions: history.Transactions, keys: map[string]*keyHistory{}}
	c.resolutions = make([]resolution, len(c.transactions))
	for index, transaction := range c.transactions {
		c.resolutions[index] = c.resolveOutcome(transaction)
	}
	// Reads cannot be judged without the outcomes of their writers.
	if len(c.report.Violations) > 0 {
		return c.report
	}
	c.graph = newGraph(c.transactions)
	c.buildKeyHistories()
	for _, transaction := range c.transactions {
		c.checkOperations(transaction)
	}
	for _, history := range c.sortedKeys {
		c.checkBounds(history)
	}
	if len(c.report.Violations) == 0 {
		c.graph.addRealTimeEdges(c.resolutions)
		if cycle := c.graph.findViolation(history.HasStrictSnapshots); cycle != "" {
			c.addViolation(AnomalyCycle, "%s", cycle)
		}
	}
	return c.report
}

func (c *checker) addViolation(anomaly Anomaly, format string, arguments ...any) {
	if !c.isReportFull() {
		c.report.Violations = append(c.report.Violations, Violation{anomaly, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) isReportFull() bool { return len(c.report.Violations) == maxViolationCount }

func (c *checker) isCommitted(transaction *Transaction) bool {
	return c.resolutions[transaction.Index].outcome == OutcomeCommitted
}

func (c *checker) getAcknowledged(transaction *Transaction) Tick {
	return c.resolutions[transaction.Index].acknowledged
}

// resolveOutcome checks that the client's result and all status answers agree.
func (c *checker) resolveOutcome(transaction *Transaction) resolution {
	result := resolution{transaction.Outcome, transaction.End}
	if !result.outcome.isFinal() {
		result.acknowledged = math.MaxInt64
		c.report.UnknownCount++
	}
	for _, answer := range transaction.Statuses {
		c.report.StatusAnswerCount++
		switch {
		case answer.IsSettling && answer.Outcome == OutcomeUnknown:
			c.addViolation(AnomalyStatus, "a settling status query left %s undecided", transaction)
		case !answer.Outcome.isFinal():
		case result.outcome.isFinal() && answer.Outcome != result.outcome:
			c.addViolation(AnomalyStatus, "%s was reported as %s and as %s", transaction, result.outcome, answer.Outcome)
		case answer.Outcome == OutcomeCommitted && answer.Returned < transaction.CommitStart:
			c.addViolation(AnomalyStatus, "%s was reported as committed before its commit was invoked", transaction)
		default:
			result = resolution{answer.Outcome, min(result.acknowledged, answer.Returned)}
		}
	}
	switch {
	case !result.outcome.isFinal():
		c.addViolation(AnomalyUnsettled, "no status query returned the outcome of %s", transaction)
	case result.outcome == OutcomeAborted:
		c.report.AbortedCount++
	case transaction.Kind == KindSnapshot:
		c.report.SnapshotCount++
	default:
		c.report.CommittedCount++
		if transaction.UsesGateways {
			c.report.GatewayCommittedCount++
		}
	}
	return result
}

// String names the transaction in a violation.
func (t *Transaction) String() string {
	return fmt.Sprintf("T%d(%s)", t.Index, strings.TrimSpace(string(t.Kind)+" "+t.ID))
}

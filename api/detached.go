package api

// StatementNumberShift places the count of a detached transaction's statements above the
// statement's digest in a sequence number. No other transaction reaches such numbers.
const StatementNumberShift = 32

// AreDigestsInConflict reports whether two values of Commit.digest are known to
// belong to different operations.
func AreDigestsInConflict(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// AreStatementsInConflict reports whether two sequence numbers belong to different statements
// that were executed with the same token. The lowest bit distinguishes a statement from its commit.
func AreStatementsInConflict(a, b uint64) bool {
	return a>>StatementNumberShift != 0 && a>>StatementNumberShift == b>>StatementNumberShift && a>>1 != b>>1
}

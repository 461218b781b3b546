package api

// StatementNumberShift places the count of a detached transaction's statements above the
// statement's digest in a sequence number. No other transaction reaches such numbers.
const StatementNumberShift = 32

// AreDigestsInConflict reports whether two values of Commit.digest are known to
// belong to different operations.
func AreDigestsInConflict(a, b uint64) bool { return a != 0 && b != 0 && a != b }

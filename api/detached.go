package api

// StatementNumberShift places the count of a detached transaction's statements above the
// statement's digest in a sequence number. No other transaction reaches such numbers.
const StatementNumberShift = 32

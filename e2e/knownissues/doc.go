// Package knownissues holds the expected-failure tests, on real processes, of docs/known-issues.md.
//
// Each directory of testdata has a run.sh, which runs from the module's root. It exits with 1 if
// its bug shows, with 0 if not, and with 2 if its set-up fails. Its last line gives the reason.
// A fix replaces the directory by a regular test.
package knownissues

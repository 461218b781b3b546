// Package knownissues holds the expected-failure tests, on real processes, of the known issues in README.md.
//
// Each directory of testdata has a run.sh, which runs from the module's root. It exits with 1 if
// its bug shows, with 0 if not, with 2 if its set-up fails, and with 77 if the kernel lacks
// a feature that it needs. Its last line gives the reason. A fix replaces the directory by a regular
// test, or sets isFixed if only root can cause the fault.
package knownissues

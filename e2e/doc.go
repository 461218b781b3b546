// Package e2e tests HandoffDB as its users run it: real server processes on
// loopback, driven through the public client and the command line.
//
// Each test has its own cluster. Clients do not rebuild lost transactions unless a
// test says so, because a rebuild would hide a failed handoff.
package e2e

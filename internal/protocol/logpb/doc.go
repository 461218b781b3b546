// Package logpb defines the entries of a partition's log and the records that a node stores.
// Released field numbers never change.
package logpb

// Package peerpb defines the messages between nodes. Any of them may be lost, delayed or duplicated.
package peerpb

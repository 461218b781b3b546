package env

import "github.com/handoffdb/handoffdb/internal/transport/inputlag"

// PausingSender is a client's Sender whose requests the node stops reading while it is behind.
type PausingSender interface {
	Sender
	// GetInputLag returns the Meter of that connection.
	GetInputLag() *inputlag.Meter
}

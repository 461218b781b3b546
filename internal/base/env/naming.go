package env

// NamedSender is a client's Sender that can describe that client to an operator.
type NamedSender interface {
	Sender
	// GetClientName is cheap. The client chooses part of the result, which may be any bytes.
	GetClientName() string
}

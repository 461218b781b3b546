package env

// NamedSender is a client's Sender that can describe that client to an operator.
type NamedSender interface {
	Sender
	// GetClientName is cheap. The client chooses part of the result, which may be any bytes.
	GetClientName() string
}

// AuthenticatedSender is a client's connection that knows the client's certificate.
type AuthenticatedSender interface {
	Sender
	// GetCertificateID is equal for the connections of one certificate, and empty without TLS.
	GetCertificateID() string
}

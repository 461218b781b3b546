package env

// MeteredSender is a client's Sender that bounds the memory of its responses.
type MeteredSender interface {
	Sender
	// ReserveResponse reports whether a response of byteCount bytes may be held now. If not, its request of
	// requestBytes counts as waiting until the call of granted, which runs on any goroutine and must not block.
	ReserveResponse(byteCount, requestBytes int, granted func()) (isGranted bool)
	// Release ends a reservation, after the Send of its response if there is one.
	Release(byteCount int)
}

// RequestSender is a client's Sender that belongs to one request, whose reservation it ends.
type RequestSender interface {
	Sender
	// GetConnection returns the same comparable value for all requests of a connection.
	GetConnection() Sender
}

// GetConnection identifies the connection of the sender of a request.
func GetConnection(client Sender) Sender {
	if sender, isPerRequest := client.(RequestSender); isPerRequest {
		return sender.GetConnection()
	}
	return client
}

package httpserver

import (
	"net"
	"net/http"
)

const (
	ReadHeaderTimeout = readHeaderTimeout
	IdleTimeout       = idleTimeout
	WriteTimeout      = writeTimeout
	ReadTimeout       = readTimeout
	ShutdownTimeout   = shutdownTimeout
)

// NewPipeListener returns a listener that accepts each connection of offer.
func NewPipeListener() (listener net.Listener, offer func(net.Conn)) {
	handover := newHandoverListener(nil)
	return handover, handover.offer
}

func PrependInput(connection net.Conn, input string) net.Conn {
	return &replayConnection{Conn: connection, unread: []byte(input)}
}

func NeedsAdmission(writer http.ResponseWriter) bool {
	_, ok := writer.(*pacedResponseWriter)
	return ok
}

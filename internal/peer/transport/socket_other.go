//go:build !linux && !darwin

package transport

import "net"

// limitUnsentBytes does nothing: the platform has no TCP_NOTSENT_LOWAT.
func limitUnsentBytes(*net.TCPConn) {}

package attestation

import "time"

// MaxObservationCount bounds the flag expiries of one attestation, and its measurements.
const MaxObservationCount = 64

// FlagExpiry says when the signer's verdict of [OutcomeProtocolViolation] on a server ends. It is encoded as an array.
type FlagExpiry struct {
	_      struct{} `cbor:",toarray"`
	Server uint32
	// UnixSeconds is from [EncodeExpiry].
	UnixSeconds uint64
}

// EncodeExpiry rounds a mesh time to seconds, so that an auditor that inherits an expiry publishes the same value.
func EncodeExpiry(expiry time.Time) uint64 { return uint64(max(expiry.Round(time.Second).Unix(), 0)) }

// DecodeExpiry reverses [EncodeExpiry].
func DecodeExpiry(unixSeconds uint64) time.Time {
	return time.Unix(int64(min(unixSeconds, maxUnixMilli/1000)), 0)
}

// FindFlagExpiry returns the expiry of the flag on server, or a time in the past if there is none.
func (s *Statement) FindFlagExpiry(server int) time.Time {
	for _, flag := range s.FlagExpiries {
		if flag.Server == uint32(server) {
			return DecodeExpiry(flag.UnixSeconds)
		}
	}
	return DecodeExpiry(0)
}

// Measurement is what an auditor has measured of a server's network. It fails nobody. It is encoded as an array.
type Measurement struct {
	_      struct{} `cbor:",toarray"`
	Server uint32
	// RoundTripMillis is the shortest round trip.
	RoundTripMillis uint32
	// MaxRateMbit, unless it is 0, is an upper bound on the rate of the server's fastest transfer.
	MaxRateMbit uint32
}

// FindMeasurement returns the first measurement of server.
func (s *Statement) FindMeasurement(server int) (Measurement, bool) {
	for _, measurement := range s.Measurements {
		if measurement.Server == uint32(server) {
			return measurement, true
		}
	}
	return Measurement{}, false
}

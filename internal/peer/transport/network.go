// Package transport carries control messages between servers over mutual TLS 1.3.
//
// Invariants: the sender that a handler sees holds the private half of that key, and was in
// the receiver's membership when its request arrived. Every request is bounded in size, and
// the work that requests cause is budgeted per operator, never per server.
package transport

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxMessageBytes is the limit on any request or response.
const MaxMessageBytes = 16 << 20

// DefaultMaxBytes is the request limit of a method that sets no [Options.MaxBytes].
const DefaultMaxBytes = 64 << 10

var (
	// ErrUnreachable means that no link to the peer could be opened, or that it broke.
	ErrUnreachable = errors.New("peer unreachable")
	// ErrOverloaded means that the peer, or the local send queue, refused the request for now.
	ErrOverloaded = errors.New("request budget exhausted")
	// ErrNotMember means that the peer's membership does not contain the caller.
	ErrNotMember = errors.New("key is not in the peer's membership")
)

// RemoteError is an error that the peer's handler returned. Its text is untrusted.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "peer answered: " + e.Message }

// Priority orders the messages that wait for a link. Each priority has its own inbound budget.
type Priority uint8

// The priorities. A response has the priority of its request.
const (
	PriorityNormal Priority = iota // Attestations and challenges.
	PriorityHigh                   // Votes and evidence.
	PriorityBulk                   // Manifest pages and change sets.
	priorityCount
)

// Options are the limits of one method. The sender uses its own registration of the method
// to choose the priority.
type Options struct {
	// MaxBytes bounds a request. Zero means [DefaultMaxBytes]. A response is bounded by
	// [MaxMessageBytes].
	MaxBytes int
	Priority Priority
}

// Handler answers one request. Handlers run concurrently, so requests are not ordered.
// The handler owns request. ctx ends when the link closes. For a message from
// [Network.Send], the result is discarded. The caller of a handler that fails gets a
// [RemoteError], or [ErrOverloaded] if the error wraps it.
type Handler = func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error)

// Network is a server's connection to its peers. It is safe for concurrent use. A message
// to the local key is delivered to the local handler. The caller does not modify a message
// after passing it, and may pass the same slice for many peers.
type Network interface {
	// Call sends request and waits for the response until ctx ends, at most two minutes.
	Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error)
	// Send queues a one-way message. It never blocks, and drops the message on any failure.
	Send(to signing.PublicKey, method string, message []byte)
	// Handle registers the handler of method, a name of at most 64 bytes that includes a
	// version, such as "gossip.digest/1".
	Handle(method string, options Options, handler Handler)
	// IsReachable reports false if the peer has no known address, is blocked, or failed its
	// latest dial or link recently. True is a hint only. It performs no I/O.
	IsReachable(to signing.PublicKey) bool
}

# One prioritized link per pair

## Problem

A vote or a piece of evidence must not wait behind a 4 MiB change set, 700 servers of one operator must cost no more than that operator's
budget, and a paused peer must be noticed without keep-alive traffic on some 100 idle links per server.

## Options

Only the last was built. The others were rejected on their documented behavior, not on measurements.

| Option | Drawback |
|---|---|
| HTTP/2 | One connection per direction, and a request's cost is known only after its stream exists |
| A stream multiplexer (yamux, smux) | Streams are equal, so priorities and budgets would be built on top anyway |
| A connection per priority | Three handshakes and three buffers per peer |
| Four lanes of 16 KB fragments on one TLS connection (chosen) | Our own framing: 60 lines, fuzzed. A lost TCP segment stalls all lanes |

## Decisions

- The kernel's send buffer would undo the priorities: 4 MB queued at 10 Mbit/s is 3 s. `TCP_NOTSENT_LOWAT` limits it to 32 KiB.
- The first frame states the size, so a request is admitted or refused before anything is allocated.
- An operator over its rate is read more slowly before it is refused. Refusing at once would fail honest bursts, and discarding costs as much as reading.
- Pings follow only a call or a vote that got no bytes back, so idle links cost nothing. The price is that a paused peer is noticed 12 s after its first use.
- In TLS 1.3 the client finishes its handshake before the server has seen its key, so a refusal would look like a reset. One byte after the handshake names the cause.
- Closing an idle link can lose a message that is crossing it. A goodbye frame and a quiet period avoid that, and keep an idle close from marking the peer unreachable.
- The default post-quantum key share adds about 2 KB to each handshake. Links carry only public, signed data, so they use X25519 alone.

A call on loopback takes 127 µs for both ends together on a loaded 32-vCPU EPYC (`go test ./internal/transport -bench Call`).

# Verified reads from Python

Researchers read with pandas and xarray, and fsspec's HTTP file system verifies nothing. Verification had to stay in Go.

## How Python reaches the client library

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| A shared library | Needs a C cross-compiler for each platform, and the Go runtime does not survive `fork` |
| `get` for each read | A process and a cold client each time: 40 ms on loopback, against 2 ms |
| The gateway and fsspec's HTTP client | Whoever takes the port of a dead gateway is believed. An error after the header has no message |
| Frames on standard input and output | No port, but it needs multiplexing, flow control and a reader thread in Python |
| A Unix socket | Python on Windows has none |
| **Loopback TCP, two secrets, one request a connection** | Python needs no thread, TCP gives flow control, and closing cancels |

## Where a failure looked like a missing file

- fsspec's `exists` and `isfile` return False after any exception. `isdir` and `walk` do the same after an `OSError`.
- The mapper's `getitems(on_error="omit")` drops every failed key.
- The client reports an epoch that it cannot verify yet as not found. A worker whose servers lag would have filled every chunk.

The errors are therefore not `OSError`, those methods are overridden, and the bridge checks the epoch first.

## Small reads

Medians of 5 runs in ms, on one emulated mesh of 20 servers. The machine's load average was about 300, so the figures are noisy.

| Variant | Parquet, 20 partitions | `get_file`, 16 KiB |
|---|---|---|
| No cache in Python | 2,003 | 97 |
| Entries cached, alone | 550 | 48 |
| Small files downloaded whole, alone | 1,275 | 70 |
| **Both** | 400 | 47 |

In a later run, `get_file` took 310 ms for several repetitions and then 46 ms, and 64 MiB by URL took 1,042 ms against 556 for `get`.
The client chose its lookup servers when the first holder map arrived, before the probes of other regions had ended, and kept them
until the next map. It now chooses at each lookup. Three further meshes had no such phase.

## Left as it is

Opening a URL without `epoch` asks three operators for the newest epoch, which costs 140 to 220 ms. fsspec's instance cache would
save that, but a notebook would then never see a later publish, not even its own.

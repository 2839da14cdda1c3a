# Reads were slow beside silent voters

The reviewer of the clients, a model, paused 2 of 4 voters. A gateway then stalled for 5 to 10 s on most reads of a cached file, the two running servers marked
18 of 24 responses as unconfirmed, and `get` took 2.2 s, or 7.5 s with 3 paused. [Confirmation](../confirmation.md) had caused this; 420af68 did not stall.

| Cause | Fix |
|---|---|
| A server's poll waited 1.5 s for most peers, and repeated for 3 s, although n - q + 1 voters had answered. The confirmation had then almost expired | The poll ends 0.2 s after its answers rule out a later epoch. That delay lets other voters refute a liar |
| The same for a voter that is in every quorum and hears nobody | While it holds no lock, its confirmation counts from the end of the poll |
| A read by epoch answered a mark with a poll of three operators | One confirmed answer ends that poll, as for a read by path |
| A read waited for refusals that take seconds | After 0.25 s it probes with plain lookups, and goes on, marked, if for 1.25 s every answer is marked |

A plain timeout on the confirmation was rejected: beside one cut-off server it would return an old file whenever the current servers are slow to confirm.
So was ending the probe at its first marked answer, since a paused server and a distant current one look alike. A current server that takes over 1.25 s
to answer a plain lookup is still taken for silent, and the read is then marked; that limit was 3 s.

`TestSilentVotersDoNotDelayAConfirmation`, `TestSilentVotersDoNotInterruptTheRecentConfirmation` and `TestReadDoesNotWaitForServersThatCannotConfirm` failed
without the fix. `TestReadWaitsForASlowConfirmationOfAConnectedServer` guards against the plain timeout, and passed before too.
`clients-review/gateway-stalls-without-quorum` makes 1,224 reads in 30 s without a stall.

Seconds for `get` of one file by path, hash and epoch, three times each, with 4 servers on loopback:

| Paused | 420af68 | With the fix |
|---|---|---|
| 0 | 0.02 to 0.04 | 0.03 |
| 2 | 0.02 to 0.04 | 0.23 to 0.74 |
| 3 | 0.04 to 0.06 | 1.53 to 1.56, with a warning |

The 1.5 s remain for each new process, and for a client's first read after 10 s without one. They are the price of preferring a current server to a cut-off one.

# Caps and legal blocks that do not fail audits

**Problem.** An auditor reads through the public URL, and no bytes there is a failed verdict. A server at its monthly
cap, or one that blocks a file, would become unverified and cause repairs of files that it holds.

| Option | Fault |
|---|---|
| Auditors always identify themselves | A cheat is honest to auditors alone |
| Reserve bandwidth for small anonymous reads | Any reader can use the reserve up, and it cannot lift a legal block |
| Auditors accept a 429 or 451 | A server whose public URL reaches nothing but a proxy's error page passes |
| Anonymous first, and a signed pass after a refusal (chosen) | A server may refuse every reader and stay verified |

With the chosen rule, any bytes that a server sends to an anonymous reader are still checked, since it cannot tell
which reader is an auditor. What remains is a server that holds its files, proves it, and serves nobody, repairs
included. It looks the same as an honest server at its cap. This is a real weakening of "no bytes from the public URL
fails", and `docs/manual/http.md` states it.

A pass names the server, the object and the offset, so it is useless elsewhere. It covers at most 64 KiB, and an
operator gets 16 in each audit interval, so members cannot drain a capped server with passes.

HEAD succeeds under a cap and under a block. RFC 9110 wants the status of GET, but rclone deletes its local copy of a
file whose HEAD fails, and exits 0.

Checked by `TestRefusingServerShedsReadersAndPassesAudits` and, on real processes,
`TestCappedAndBlockingServersStayVerified`.

# A mirror could direct a client to a private host

**Found by** a fixer, a model, from the code of [the false holder map](false-holder-map-fails-reads.md).

**Cause.** The URLs in hints and attestations are a mirror's choice, and the client connected to any of them. A public gateway repeated up to 1 KiB of a refusal in its error.

**Fix.** `dialguard` checks each resolved address before the connection, so a name cannot be rebound. A private one needs a host and port that the user named, or a private archive.

| Option | Result |
|---|---|
| Ban private addresses | Breaks meshes in one network |
| Only signed URLs | A member can sign any URL |
| Any private seed makes the archive private | An operator controls its seed's name, and a gateway often has `--server http://127.0.0.1` |
| A literal private address in the archive file, or a majority of its names | A tester, a model, showed that `operator invite` copies one member's private URL into the file, which disabled the guard (`invite-disables-address-guard`) |
| **A majority of the file's hosts** | Chosen. A server counts its own URL too |

**Tests.** `TestMirrorOfAPublicArchiveCannotNameAPrivateHost` failed 5 of 5 times without the fix. `TestGuardPermitsPrivateAddressesOnlyIfTheUserNamedOne` has the rules.
On real processes, in a network namespace with 4 servers on a documentation address and a proxy that rewrote the hints, a listener on loopback received
1 to 7 requests in 3 runs of `get` before the fix, and none after. Every read succeeded.

**Cost.** With split-horizon DNS, a client no longer reaches a local mirror that its archive file omits. The error names the remedy.

**Limits.** Public hosts can still be named. An HTTP proxy and `Options.DialContext` apply their own rules. If the archive file has only one name, its owner decides.
[Servers](server-requests-any-attested-url.md) use the guard for HTTP.
The host and port of every listed server are trusted, and `operator invite` can list an unverified one.
The same tester found the redirector's health checks unguarded (`redirector-requests-private-address`), which is fixed.

A [name that resolves to loopback](own-host-name-disables-address-guard.md) disabled the guard too.

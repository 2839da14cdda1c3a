# One lying mirror chose the URL that `publish` printed

**Found by** the clients tester, a model: `clients4/one-mirror-chooses-citation-url`. While no server had an attestation of the oldest one, a mirror listed it as verified at a URL of its own, and `publish` and `export` cited that.

**Cause.** An omission was no vote, so an entry of one list alone won 1 to 0.

**Fix.** Unless most answers call a server verified, its signed attestation decides, and without one it is unverified. If no attestation can be fetched at all, the lists decide as before.

**Test.** `TestOneListCannotVerifyAServerThatOthersOmit` failed without the fix.

**Cost.** One fetch of the attestations when only a minority of the lists has a verified server.

**Script.** It passes, and so does its control.

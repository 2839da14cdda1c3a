# One long path unverified mirrors behind nginx

Found by the core tester, a model (`core/long-path-unverifies-nginx-mirror`). After one file with a path of 3,132 bytes of Chinese text was published,
a mirror behind the documented nginx configuration was `public_read` in 89 of 90 polls.

**Cause.** The encoded path exceeds nginx's default request line of 8 KiB. The answer is 414, and a failed read is repeated until it passes.

**Fix.** After 414 for a path of over 7,000 encoded bytes, `Probe` reads the same span by ID. A mirror that accepts the request must still give the right bytes.

Rejected: never sending a long path, which would let a mirror lie on it; a change to the documented configuration alone, which needs every operator to act;
and letting failed reads expire, [which helps cheats](redirect-at-cap-fails-audits.md). So a proxy rule that refuses other paths, such as those with `.git`,
still makes its mirror unverified until the rule is removed: readers cannot get those files from it either.

**Test.** `TestProbeReadsByIDAfterStatus414ForLongPathOnly`, seen to fail with the fallback disabled. Script: 0 of 90 polls, and 0 of 90 with `--control`.

**Cost.** A cheat may refuse reads by such a path, as an honest nginx does. Auditors of the earlier release still fail such a mirror.

# A second implementation of the verifiers

**Problem.** Evidence and save certificates are portable only if the format pages suffice to check them. Tests of the Go
code cannot show that.

**Method.** `verifier/` was written from `docs/design/formats` and the test vectors before any Go source was opened. Its field
types were then compared with the Go structures. It is JavaScript, because its libraries for Ed25519 (with ZIP 215),
BLAKE3 and CBOR are unrelated to the Go ones.

**Result.** The first version that ran agreed on all 55 vectors, and refused each invalid one for the intended cause.
The comparison then found what the vectors had not:

| The pages did not say | The first guess | Effect of the guess |
|---|---|---|
| The width of a round | 32 bits; it is 64 | A true double vote in a round above 2^32 was refused |
| Whether a shard set must be canonical inside evidence | No; it must | Evidence that every server refuses was accepted |
| Whether a certificate may have other members | Yes, like evidence; it may not | A file that `certificate verify` refuses was accepted |
| Which query finds "the newest version" | The path query for epoch 2^64 - 1 | None |
| Which integers are signed, and the widths of small ones | As in the Go code | None |

The pages now state each. The certificate vectors have no change of voters, so the owner's walk-through runs the verifier
on a certificate issued after three admissions, and the researcher's on evidence from a live mesh.

**What failed.** A chunk proof needs BLAKE3's compression function, which the hash library exports only under a private
name. The verifier has its own, of 20 lines.

# Aggregate signatures for quorums

A model did this work and its testing.

**Problem.** Each voter received two quorums of separate signatures in each epoch, and each server one in each second. Bytes and checks therefore grew with the square of the voters,
and one proposer or collector sent all of them. [The design](../docs/design/epochs.md#aggregate-signatures) has the rules that replace this.

## Primitives

One core of a loaded Intel Xeon, one run each.

| Operation | Time |
|---|---|
| Ed25519 in a batch: 7, 27, 101 and 334 signatures | 0.4, 1.2, 4.4 and 13.9 ms |
| BLS with CIRCL 1.7.0, keys in G1: sign; verify one | 3.0; 5.3 ms |
| BLS with gnark-crypto 0.22.0: hash to G2; multiply in G2; two pairings | 0.51; 0.29; 1.5 ms |
| The same: decode a key, compressed; uncompressed | 26; 0.4 µs |
| As built: sign; verify among 64, 150, 500 and 4,096 voters | 1.3; 2.6, 2.9, 2.7 and 7.3 ms |
| As built: combine 334 shares, of which 0, 1, 4 and 16 are invalid | 4, 37, 113 and 129 ms; 0, 1, 4 and 153 signatures stay separate |

# A truncated ACME chain ended HTTPS

**Found by** the storage tester, a model: `storage-review3/acme-truncated-chain-ends-https`. No client trusted the server, and it placed no order.

**Cause.** `tls.X509KeyPair` ignores an incomplete PEM block, and verifies no signature.

**Fix.** Such a chain counts as absent, and is replaced. That costs a few signature checks for each load.

**Test.** `TestTruncatedACMEChainIsReplaced` failed without the fix. `TestACMEChainIsReplacedOnlyIfItsSignatureIsWrong` failed without the signature check.

**Limit.** A chain that is cut exactly between two certificates looks whole.

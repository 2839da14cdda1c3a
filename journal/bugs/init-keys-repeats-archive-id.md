# A second `init` repeated the archive ID

Found by the operator tester, a model (`operator/init-keys-repeats-archive-id`).

**Symptom.** `init --keys --admin` with the same options gave the old ID, and the new archive yielded to an old mirror.

**Cause.** Only new keys made a genesis unique.

**Fix.** If `init` creates no key, the first admin revision is a random number up to 2^52. The test network, which derives its ID, sets it through the environment.
**Rejected.** A nonce field, which changes the genesis format for every verifier. A random revoked publisher, which owners would see in listings.

**Test.** `TestASecondInitWithTheSameKeysCreatesAnotherArchive`, seen failing with 420af68.
**Cost.** Such an archive has large revision numbers. `init` cannot rebuild a lost `archive.json`, so the manual lists it for the backup.

The script passes with and without `--control` (one run each).

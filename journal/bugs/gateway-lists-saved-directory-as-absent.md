# A gateway turned its server's 503 into 404

Found by the connectors tester, a model (`connectors/gateway-lists-saved-directory-as-absent`). Its S3 listing was empty, and Python raised
`FileNotFoundError`.

**Cause.** That of [listing-not-found-when-cut-off.md](listing-not-found-when-cut-off.md). The gateway confirmed only with a ledger of its own, and
Python pins the epoch.

**Fix.** `ConfirmEpoch` belongs to every catalog. A Python file system remembers that its epoch was unconfirmed, passes that to its copies and to the
bridge, and warns. Deriving it from the bridge's last poll was rejected: after the partition, the pinned epoch would still lack the file.

**Test.** `TestIsolatedServersConfirmNoAbsence` and `TestIsolatedServerMarksItsAnswersAndListsNoEmptyRoot`. They failed on 420af68. The Python part is
covered only by the script.

**Script.** Passes: 503 for all three requests, and `UnavailableError`. It also passes with `--control`.

**Cost.** Such a file system raises `UnavailableError` for missing paths until it is opened again.

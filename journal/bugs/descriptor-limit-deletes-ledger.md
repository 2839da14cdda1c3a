# Idle connections deleted every ledger

Found by the consensus tester, a model (`consensus/descriptor-limit-deletes-ledger`).

**Symptom.** Under a limit of 1,024 open files, idle connections and a few requests made all 4 servers delete their ledgers.

**Cause.** Pebble's `Get` returns an empty value if it cannot open a blob file, and the error only from `Close`. The ledger parsed the value first, and reported corruption.

**Fix.** The error of `Close` comes first, and `EMFILE` fails only that read. See also [read-error-deletes-only-ledger.md](read-error-deletes-only-ledger.md) and [idle-connections-exhaust-descriptors.md](idle-connections-exhaust-descriptors.md).

**Test.** `TestFailedOpeningOfABlobFileIsNotCorruption`, seen failing without the fix. **Cost.** None.

The script passes with and without `--control` (one run each).

# Fences order abandoned changes

Written by a model.

**Problem.** A signed publication stays valid for 1,000 epochs, and a later command has no prior for a path that it leaves as it is, so
[an abandoned change could undo it](bugs/abandoned-change-undoes-publish.md). Four mechanisms had grown around that: a local log of pending changes, cancellations, intents that voters
stored, and reservations. They rested on unsigned listings and on timers of 2, 3, 8 and 10 s, and four expected failures remained, two of them wrong answers.

**Decision.** Each command certifies a publication of its own, and its precondition stays in the certified state as a [fence](../docs/design/uploads.md#fences).
The four mechanisms, a route, a peer method and a directory on every voter are gone.

## Options

| Option | Outcome |
|---|---|
| One counter for each publisher key | An explicit-state model of the first design found the undo with two keys |
| Success from an equal effect, or from another command's fence | That model found the undo for both. Hence the nonce: without it, a plan from a stale epoch signs the bytes of an earlier command, whose proof exists |
| A table of at most 1 MiB, whose eviction raises a floor in the header | The first design. One publisher's flood then raises the floor above another's running command, and a floor for each publisher fences its whole prefix. Dropped: the table is bounded by 1,000 change sets, and the same publisher may add as much to the manifest for good |
| A floor field at all | Not needed. The last valid epoch may exceed the base by at most 1,000, so the expiry check is the floor, and the epoch jump of a recovery raises it |
| Rows keyed by hash | Random page writes, and a second index for eviction. Keyed by last valid epoch and hash, rows enter at one end and leave at the other, and one lookup covers every base epoch of a publication |
| The precondition's epoch as the base | Every new base would need the plan checked again. With two epochs, a new base is one signature |
| Sorted hashes of the source paths | 8 MB for a million paths, above a change set. A Bloom filter of 1 MiB has 2% false positives there by calculation, and each only causes a new plan with a new seed |
| Regular expressions as exclusions | Linear time, but they need a translation of the user's globs and depend on Unicode tables. Globs with a bound on their alternatives need neither |
| Always overwrite after a new plan | Simpler, but `--delete` would remove a file that another publisher had just saved, where the manual promises a conflict. Only a plan without operations starts afresh |
| `retire` fences in its last publication | The library's `Retire` takes versions and no path. A fence before the retirement orders it after every command that had ended, so the promise is the same. It costs one epoch |

A wrong guess: the command line first certified that fence before its question, which broke "nothing was signed" after a refusal. It now asks first.

## Measurements

The machine had 32 cores and was shared with other work.

`BenchmarkSmallSave` in `internal/format/changeset` builds an epoch with one addition and one fence. Microseconds, three runs each:

| Rows in the table | 0 | 1,800 | 18,000 | 180,000 |
|---|---|---|---|---|
| Time | 429, 452, 410 | 455, 451, 444 | 641, 616, 531 | 450, 496, 449 |

`TestSlowPublisherDoesNotStarve -slow-files 5000` in `test/mesh` saves 5,000 files over 2 Mbit/s on 4 servers, while another publisher repeats a command. Seconds, one run each.
The set-up differs from that of the earlier experiments, so compare within a row. Cancelling in every command had failed beside an unchanged file at 3 s.

| Pause between the other's commands | Alone | An unchanged file among the 5,000 | A writer of excluded paths | A fence of all 5,000 paths |
|---|---|---|---|---|
| 3 s | 9.4 | 9.4 | 9.4 | 9.1 |
| 100 ms | 9.0 | 9.2 | 9.1 | 12.2 |
| 1 ms, about 50 epochs a second | 10.1 | 10.2 | 10.2 | 74.5 |

A tester, also a model, found that one unchanged `publish` a second starved the commit of 100,000 staged files in its directory: each new base epoch was overtaken while a server read the stage.
Since a commit is judged without reading its stage, and no fence applies to a batch, that update took 24, 25 and 31 s beside pauses of 2, 1 and 0.5 s, one run each.

## What remains

- The last cell: commands that fence the same paths without a pause delay a large publication until one gap is long enough. A base epoch in the future would end that, and also let an abandoned change pass a fence.
- Publications and receipts still expire by epochs. At 50 epochs a second, a change that takes more than 20 s to send expires on its way, as it did before.
- The voters cannot evaluate the library's `IsExcluded`. Reservations used to make a cooperating writer of such paths wait, and a program must now pass `ExcludedPatterns` to be safe from one.
- A change that timed out can be certified between the next command's plan and its submission. With other content that is a conflict, where the local log used to cancel it first.
  On real processes it happened in 2 of 6 publications that directly followed an outage. Nothing certified tells such a change from a concurrent command, and a wrong overwrite costs more than a repetition.
- A command that changes nothing now costs an epoch.

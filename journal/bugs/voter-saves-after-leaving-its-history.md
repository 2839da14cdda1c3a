# A voter saved after it had decided to follow the lost history

**Found by** the fourth core tester, a model, on real processes. While a slow disk delayed its anchor, a recovered sole voter certified a save. It then made the mirror drop the history that it was about to fetch, and waited for that history for good.

**Cause.** Only catch-up stopped at the decision. The voter and the answers about superseded histories ran until the anchor was written.

**Fix,** by the publishing fixer, a model. From that decision on, the voter accepts, proposes and prepares no change, and the server calls no history superseded. By reading, a change that it had already prepared can still be certified, and is then listed as lost.

**Test,** seen to fail: `TestServerThatLeavesItsHistoryNeitherSavesNorRefusesAnother`. The script passes unchanged, with and without `--control` (one run each).

**Cost.** None known.

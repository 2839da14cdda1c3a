# A work budget for preconditions

One publisher's exclusion patterns could take an hour to match one path, and no timer runs while a voter checks a proposal. A scan from epoch 0, and many fences, had no bound either. A model made and tested this change.

| Option | Result |
|---|---|
| Smaller limits on the patterns | The cost also grows with the changed paths, which the publisher chooses |
| A timeout for the check | Voters would disagree on a set, and a slow one would refuse honest changes |
| A matcher in linear time | A second implementation of the glob syntax, and the number of paths remains unbounded |
| A budget in proportion to a change's bytes | A small honest publication beside a busy publisher would exceed it |
| **Count the worst case of each match against one budget for the set** | 1.4 s to exhaust it (`BenchmarkExhaustedWorkBudget`, a loaded machine) |

The count is pessimistic: by its formula, one `--exclude` allows about 70,000 concurrently changed paths. Beyond that the command must be repeated.
Each publication has a small allowance of its own, so another publisher cannot defer an ordinary one by using up the budget.
A hostile publisher can still add about 1.5 s to each build and check until it is revoked, and membership changes cost no steps.
The voter's event loop used to repeat the full check of pending changes. It now only screens them, so a stale publication may cause up to three empty epochs.

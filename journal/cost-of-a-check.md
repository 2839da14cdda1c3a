# The cost of a check

On 600 servers, the first commit of a stage left up to 59 of 150 voters at over 130% of a core for 18 minutes. In one profile, 85% was the check of that commit.
A model tester found the causes, and a model made and tested this change. No verdict may change, since certified epochs and servers of the last release must agree.

## The commit

The check descended the trees several times for each path that anyone had changed in the stage's directory, and for each junction.

| Option | Verdict |
|---|---|
| Count those descents against the format's budget | Changes verdicts, and would refuse honest commits |
| Store ranges in the stage instead of one directory | A new format, and no help if the paths interleave |
| Check each staged operation as a publication would | Bounded, but millions of descents also when nothing else has changed |
| **Join the changed paths and the stage with cursors** | Skips what only one side has, and is at most one pass over the stage |

| Pages read for 5,000 staged files | Before | After |
|---|---|---|
| Beside 5,000 other files in a sibling directory | 120,752 | At most 40 |
| With another file after each of its own | 120,794 | 1,840 |
| 5,000 files become directories | 56,506 | 2,941 |

The join must stop at "a" on its way to "a.txt", since "a/b" comes later still. A random test of such names passed with that rule broken, so it was replaced by all 729 combinations of six names.
The old and the new check both give each of them the verdict of one publication with the same operations.

I expected each page to be read once. The cursor steps back across a page's edge for a junction, so it asks the page cache about five times for each.

## Who checks, and how often

A change used to be expensive if it had more than 32 KiB. A commit has a few hundred bytes.

| Option | Verdict |
|---|---|
| Classify by the kind of change | Misses preconditions and fences, and the next kind |
| A time limit | Depends on the load, and cannot be tested in virtual time |
| **Count pages and steps, and stop at 2^20** | Costs an expensive change tens of milliseconds twice |

An expensive check then needs a slot, is shared by its requests, and ends with the last of them. Proposers only screen such a change, as they did a large one: eight requests for one commit among four voters cause one full check before its proposal.
A rejection used to be discarded if an epoch had passed during its check, so a check that was slower than the epochs never gave one. It now stands unless one of those epochs has the change.

A proposer defers expensive changes once its set has taken 2^27 steps. Voters have no such limit, since it would be a new rule. So a hostile publisher still adds up to 1.5 s of pattern matching to an epoch,
and together with a hostile proposer can make the voters scan the manifest once for each change of a set.

## Several commits

Eight commits that arrive together are all older than a small save, which waited for every one. A proposer now takes other changes first after the end of a stage: the save follows one commit, not four, in the test.

## On real servers

Four servers with 2 cores each, on one machine at a load average near 150, one run each. The publishers' paths alternate in one directory, and one client saves small files meanwhile.

| Servers | Publishers | Failed publishers | Servers' CPU time | Slowest small save |
|---|---|---|---|---|
| All new | 8 of 25,000 files | 0 | 195 s | 10.8 s |
| All new | 4 of 3,000 files, with paths of 1.5 KB | 0 | 31 s | 3.8 s |
| Two of b6a80594, so that every quorum has both | The same | 0 | 149 s | Failed after 45 s |

The mixed mesh then refused a stage with conflicts, and committed one with 3,000 junctions. No server refused a proposal. Saves can still stall until the last voter is upgraded.

## Not done

Voters could start their check when the proposer starts its build, which would take the build off the critical path. It needs a new message.

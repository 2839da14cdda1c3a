# Testing fences, stages and prefixes from outside

A model that wrote none of this code ran the command line against meshes of 1 to 7 server processes on loopback. A proxy kept one signed change,
the command was killed, and the change was delivered later.

| Experiment | Result |
|---|---|
| 9 held changes, each followed by 16 kinds of `publish` and `retire` | None of 144 undid the later command: 87 fenced, 20 stale, 3 failed preconditions, and 34 certified without contradicting it |
| A held commit of a stage, after an unchanged `publish`, a `retire -r` or a publish of one of its paths. A held change after a recovery, or after its key's prefix changed | All rejected |
| 8 writers on 4 directories for 170 s, while 1 to 3 of 7 servers were paused, killed or cut off | 1,245 commands succeeded, 442 were killed and 60 met a conflict. None of 1,491 epochs mixed two versions, and no killed command undid a later one |
| 40,000 Parquet parts replace 10: SIGTERM, SIGKILL, a restart of every server between two runs and during one | All or nothing, and resumed. 1,405 listings and DuckDB saw no mix. DuckDB failed three times when a listed file was gone, as it may without an epoch in its URL |
| Staged bytes by hash, search and the list of changes. Resuming after every staged copy was deleted | Invisible. Uploaded again |
| A key with one prefix, against its parent, the root, `..` and siblings with similar names | Refused, with nothing changed |

## Found, and fixed by the authors

| Fault | After the fix |
|---|---|
| Two large commands with one key and one directory overwrote each other's stage. Both exited 5 after 66 s | The later one takes the stage over |
| A purge left bytes that were also staged, and a commit from before the purge served them again | No copy remains, the commit is rejected, and a repeated command names the purge |
| An unchanged `publish` of one file each second starved the commit of 100,000: checking it took longer than the gap between fences. Exit 5 after 84 s | 30 s at that rate, and 37 s at twice the rate. 30,000 files beside two loops of `retire` without a pause took 20 s |

Each figure is one run on a shared machine. I first used 12,000 parts, which fit one change set, so those runs tested no stage. Paths of 3,400 bytes make 1,500 files enough.

**Open.** An `--exclude` pattern that exceeds 1,024 bytes with its directory is left out of the precondition, so a steady writer of those paths makes the update exit 5.

## Review of the changed fault tests

The lying server and the server without the route now target the submission itself, with 3 and 4 of 4 servers, and assert that a command succeeds exactly if it has fenced. That is stricter than before.
`TestVotersAcceptAReceiptOfALostHistory` covers only a restore with a recovery, and `TestFullVoterRefusesEveryIntent` blocks one file name without filling a volume. Both are narrower than the faults that they name.

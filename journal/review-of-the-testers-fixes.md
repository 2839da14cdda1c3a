# A review of the testers' own fixes

A model that wrote none of these changes reviewed them. Each new fix has a test that failed before it. No verdict comes from a run under load.

| Change | Verdict |
|---|---|
| a8625e1a, aggregates that halt an archive | Right, by reading. One unknown key discards the whole aggregate, as a rogue key requires. A real fork that adds such a voter still halts, on the transition that the known keys signed. Clients treat both actions alike |
| 675e86d2, false holder credit | **Incomplete, and fixed**: [below](#a-withdrawn-file-was-left-to-random-samples) |
| 41ee5abf, slow relay jobs | Right for live objects, at [a cost](#an-honest-slow-link). **Wrong for retired ones, and fixed** |
| 741a19af, key 5 of a precondition | Right, by reading. Each plan reads the versions after it has chosen its epoch, and a publication of format 3 refuses the key. A retirement in the revert's own epoch counts as following it |
| b7a35a47, exit code 4 | Right. The test still requires the emptied copy, and 3 for a misspelled or deleted directory. The changelog has the upgrade step |
| 00da607a, a tag reserves its name below it | The rule and the reordered test are right. **Two client races, fixed.** The client could not prove a refusal that a concurrent outer tag caused, and retried until its deadline. A lookup read each directory in the then newest epoch, so it could return the outer tag although a nearer one preceded it |
| `TestWithheldPageCostsTheCreditOfAllPages` | Detects more, but asserted only the dropped file. It now asserts every file of the pages too |
| The test of moves to format 4 | Stricter. Its new case of 37 operators allows 2%, where format 3 keeps 1% |
| The tests of `NoWait` and of the CSV | Stricter |
| `loadWholeManual` | Right. It exempts only a test that reports itself as skipped |

## A withdrawn file was left to random samples

The test of 675e86d2 failed 1 of 10 runs with 3 auditors, and was given 7. The cause was chance: in 120 new claims, 6 of 360 auditors missed the file, and no majority did.
But the test passed only because its server has 85 files. One file among 25,000 escapes 300 samples 99 times in 100 (calculated), although the auditor had known which file it was.

An auditor now keeps the last 32 open samples that a server withdrew, and asks one again once it is claimed again. The test has 3 auditors again, and one recovery sample,
which stands for the larger inventory. It failed 8 of 8 runs before, and passes 12 of 12. A new test counts the 300 samples, and fails without them.
A new auditor does not inherit the list, and 32 further withdrawn samples displace an entry. The random samples remain for both cases.

## An honest slow link

The minimum of 256 KiB/s is for each job, so a holder with a cap of 100 kB/s, or with many jobs on one link, falls below it. Its job ends at the first check after the certificate.
Complete objects stay, no audit fails, and repair fetches the others. But repair starts an incomplete object again, so 15 slow seconds late in a large one cost all its bytes.
`--restore` sends live objects, so its jobs can end while the publisher waits. It then repeats them, and finally pushes. All that is from reading the code.

The ledger also finds retired objects and those of a discarded stage, which repair ignores. A slow job that published such bytes again ended without its receipt. It now continues.

## Also

`doctor` passed `reachability` behind a closed peer port, because audits use the links that the server opened. It now has other operators dial that port, as a claim of the vote does.

Of 108 pairs of similar lines added since 242c180e, nearly all are imports, declarations or tests. The two in product logic share a timeout around one call and seven lines of a template. Both stay.

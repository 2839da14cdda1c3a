# Failures that end with a proof

**Problem.** The soak's `receipt-without-claiming` cheats were verified again after 20 minutes. Separately, anyone could read a retired file through challenges.

| Option | Fault |
|---|---|
| A longer expiry | The cheat still returns, and an honest server that lost one file waits as long |
| No expiry, and new auditors take over every listed file | Failed in a test: a file that two liars listed spread to all auditors |
| No expiry; a new auditor takes one file from each of 4 lists, and one proof ends them all; the server fetches what is listed (chosen) | A full server stays unverified until it has room |

Verdicts on files then need no time, and the expiry of a misconduct flag moved from the verdict's epoch to a field of its own. In format 1, new auditors no longer inherit that flag.

A denied file that is then retired counts for 20 more minutes, not until its bytes are deleted. Nobody may send a retired file, so an honest server
could neither fetch nor prove it for 30 days.

Refusing retired chunks first made honest servers unverified whenever most of their auditors lagged an epoch. Accepting "retired in a later epoch" outright would let
a cheat say it for ever. So it renews an existing pass for at most 90 s, and becomes an audit loss if that epoch has the file.

Blocked files are still proven to the 7 assigned auditors. A digest of the chunk would disclose nothing, but the auditor would have to fetch the chunk elsewhere,
and could not check exactly those files that every holder blocks.

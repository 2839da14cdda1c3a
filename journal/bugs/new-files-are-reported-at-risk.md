# Files on all their holders were reported at risk

**Found by** a model tester: 30% of the status reports of a mesh with 262 members, and 147,000 files on 600 loaded servers, which also started repairs.

**Cause.** Claims and audits were both due 60 s after a server saw an epoch. From 256 servers on, the news of an audit takes up to 102 s, and longer when all servers are busy.

| Option | Result |
|---|---|
| Add two report delays to the one deadline | Not built. A loss in a new shard would start its repair after over 2 minutes, and a loaded mesh would still miss it |
| Count the claim of any verified holder until its audit is overdue | Not built. Under load the claims are late too |
| **Two deadlines, which also wait for the mesh** | Chosen |

**Fix.** Claims are due after 60 s, and 30 s after half of the operators have attested the epoch. Audits, by which `status` judges, are due two report delays later.
A holder that is lost becomes unverified, which no deadline delays. A new shard is judged after 60 s in any case if at most four of its assigned servers are verified.

`false_receipt` has the same 60 s and needs no change, by my reading: it is asked only of a server that has attested the epoch, and that proves any live file on its disk.

**Tests.** `TestNewFilesOfALargeMeshAreNotAtRiskUntilTheirAuditsAreDue` and `TestDeadlinesFollowAMeshWhoseServersAllLag` fail without the fix.
`TestLossOfNewFilesStartsItsRepairInTimeWhileTheMeshLags` and `TestMinorityCannotPostponeADeadline` guard the other side. The script `limits/new-files-are-reported-at-risk`: 0 of 196 reports, and no event.

**Cost.** In a large mesh, `status` shows a new file that verified holders lack up to 60 s later. While half of the operators lag, neither it nor emergency repair sees such a file. Its assigned holders still fetch it.

# An auditor with a full disk made healthy servers unverified

**Found by** a tester, a model, from reading. Another model reproduced it with 3 operators of 2 servers: fill one disk, certify a few epochs, and retire half of the files.
Healthy servers were unverified in 20 of 20 polls, in 2 of 2 runs. With two auditors, one is enough.

**Cause.** The auditor draws from its old manifest. It excused denials of retired files only for 90 s, and repeated a public read of a retired or changed path until its own ledger had that epoch.

**Fix.** It looks up such a file in the newest certified manifest, whose pages it verifies in memory as its gateway does. Only a certified retirement excuses a denial, and only a certified change excuses a changed path.

**Rejected.** Believing the server helps droppers. Replacing such auditors makes releases disagree on assignments. A first version handled only 410 in public reads: it passed in memory, and failed on real processes.

**Tests.** `TestAuditorThatStaysBehindARetirementPassesOnlyHonestServers`, seen to fail with the lookup disabled, and `TestLaggingServerFindsTheNewerEntryOfARecord`. Real processes: 0 of 20 polls, in 3 of 3 runs, one with replaced files too.

**Cost.** A poll of the voters and a few manifest pages for each denial. Such an auditor tests fewer live files, and excuses a retired version whose bytes another path still has.
Its pass still covers no file that was added after its epoch.

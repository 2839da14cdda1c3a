# The upgrade tests failed now and then

**Found by** CI: `TestUpgradeOfServersAndFormatFailsNoReadOrSave` saw the last but one restarted server unverified for `open_challenge`, seconds after its restart.
A model repeated both upgrade tests, and found a second cause. In both, the test was wrong.

## Stale passes ended the wait

After the restarts, the test waits until all are verified, and then requires that this lasts. A restart takes less than a pass lifetime, so the passes from before it could end
that wait. An audit that meets a stopped or starting server fails, as designed, and that verdict arrives with the auditor's next attestation.

A scratch test that restarted six servers in a loop showed it 4 times on four overloaded meshes: always one of the last two servers, for 0.7 to 3 s, starting 0.05 to 3.1 s after the wait.
In the one case whose logs were read, the audits had failed with "the server signs nothing now". The logs of the run in CI were not available.

**Replacement.** `restartWith` also waits for two new attestations of every server, on every server. The first shows that each answers challenges. The second has every audit that failed before that.
Meanwhile any cause other than a missed audit fails the test, which the old wait tolerated. The watch of two pass lifetimes follows unchanged.

**Rejected.** A fixed sleep would depend on the load. Auditors that excuse a restart would let a cheat restart whenever it is challenged.

## The checker did not recognize an old recorder's refusal

The checker [excuses a refused connection](planned-stop-recorded-late.md) between a server's SIGTERM and its exit. The recorder of 3b09a2e writes that error after `Get "URL": `,
which the pattern did not match. That failed 2 of 8 tests from that release under load, and both reads were inside a recorded stop. The pattern accepts the prefix. That recorder follows redirects,
so a refusal by the target of a stopping server's redirect is excused too. `TestOnlyARefusalIsPermittedDuringAStop` has the case.

## Runs

With both changes, 48 of 48 tests passed: 12 of each test from each release, at a raised priority on a loaded machine.

## Overload

At load averages of 700 to 1,300 on 32 cores, the tests also failed on answers that took seconds: 503 from `/v1/servers`, unconfirmed epochs, late attestations. Those limits are unchanged.

## Review

A reviewer, a model that did not write the change, read it and did not run these tests. Both old checks were wrong: they failed on designed behavior. The new ones are **weaker in two ways**:

- The wait excuses a missed audit of every server, also of one that was not restarted. The old watch usually began at once, and would have caught a short lapse of such a server.
  A lapse that outlasts the two attestations but ends by itself passes too, as it would have if the old wait had seen it.
  The excuse was then limited to restarted servers. 24 of 24 tests passed with that.
- The checker excuses the refusal by a redirect's target, as said above. The current recorder follows no redirect and writes no prefix, so its record of the same run is judged as before.

They are stricter in that any other cause, or a failed `/v1/servers`, fails the wait. The watch and the workload are unchanged.

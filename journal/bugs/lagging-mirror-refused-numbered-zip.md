# A mirror that was behind refused the ZIP and the listing of an epoch that it had

**Found by** a model tester, with a link of 2 Mbit/s during a publish of 100,000 files. 34 of 510 requests got 503, in another run after up to 25 s. None of 948 did at b6a80594.

**Cause.** [One view for each request](../one-view-for-each-request.md) made every directory wait for the certificate's epoch, and read later retirements from its pages. Each missing page held a slot of the listing queue for 5 s. A tag's lookup waited too.

**Fix.** `ConfirmEpoch` waits only for an epoch that the request needs. If the later pages are missing, `RunInView` answers from the ledger, marked, as a file of that epoch is. After one failed search for a page, such a listing asks no peer.

**Test.** `TestMirrorThatIsBehindServesTheEpochsThatItHas`, and the state "without pages" of `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`. The script passes: 0 of 1,008.

**Cost.** Such a marked ZIP can have a file that was retired since. The marks last until another read fetches a page, or the next epoch.

# A plain join reported two histories

The operations tester, a model, found it with round trips of 100 to 300 ms. In 3 of 18 joins the new voter logged `the archive has two histories` for an honest mirror.
If that mirror went offline before the next epoch, every `publish` failed, also after a restart.

**Cause.** A comparison asks for the chain from the last change of voters, and judged the answer against the ledger as it was on arrival.
If the claim of the vote was committed in between, an ancestor of the ledger had "other voters". It also predated the reset time, which every first start stores.

**Fix.** A header proves other voters only if it is after the last change of voters in the certified membership. That is the bound below which a chain cannot replace the ledger,
so no history that threatens a save is missed. The check of another server's report uses the same rule.

**Options not taken.** Judging against the state of the request would miss changes of voters that an import omitted. Storing no reset time at a first start would leave the race to
recovered servers, and let a mirror move a server that joined after a recovery to the lost history.

**Test.** `TestVoterChangeDuringAComparisonIsNoConflict` holds the mirror's answer until the voters have changed. It was seen failing without the fix.

**`doctor`** passed every check on a voter that refused changes. It now fails with the conflict's message:
`TestHistoryConflictFailsACheck`, `TestControlStatusNamesTheHolderOfAnotherHistory`.

**Cost.** No message or format changes.

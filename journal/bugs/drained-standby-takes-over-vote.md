# A drained standby kept a vote that it had taken over

Found by the third storage review tester, a model: `storage-review3/drained-standby-takes-over-vote`. Among 4 operators, a standby that was
"safe to switch off" took over from its stopped voter. That voter returned, and another operator stopped. Switching the standby off then ended the quorum.

**Cause.** Nothing returned the vote from a draining server, and the quorum at the takeover need not last.

**Fix.** A verified candidate that is not draining claims the vote of a draining voter that is later on the standby list.
Rejected: no takeover after a safe drain, since it would narrow the promise that the next verified standby takes over.

**Test**, seen to fail without the fix: `TestReturningVoterClaimsTheVoteOfADrainingStandby`. The script passes with and without `--control`.

**Cost.** The return counts against the operator's limit on moves of its vote.

**Open.** Saving still stops if the standby and another voter stop before the former voter has returned: `TestKnownIssueDrainedStandbyStopsWithATakenOverVote`.
By the code, a drained standby that precedes the former voter on the list also keeps the vote. A repeated `drain` checks the quorum again.

**No fix can exist** within the promises. When the voter stops, the standby cannot know whether it will be switched off, and the manual promises that the next verified standby takes the vote.
If the voter never returns and another operator stops, only that takeover keeps the quorum. After it, two of the four voters are offline in the test, and any progress could fork.

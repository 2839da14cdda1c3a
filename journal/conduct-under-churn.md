# Conduct under churn

## Problem

With 272 servers and 10% of them offline and changing every 30 s, cheats of [conduct](misconduct.md) were verified again in 7% to 79%
of the polls after their detection ([the promise check](promise-check.md)). A server then runs for 4.5 minutes on average, and every rule
depended on what one process had seen. There were four causes.

| Cause | Fix |
|---|---|
| A new or restarted auditor has no history, and passes at once | Every server stores the failures of a majority, and its own. Auditors inherit them |
| An invalid report reaches a given server once in 170 s, and an auditor needs three | The receiver refers the sender's auditors to it, and they fetch it themselves |
| Three in four auditors skip the change sets, and so the receipts | Their operator's voter draws files for them |
| A false repair was failed only while it was reported | A denied file is asked for until it is proven, for 10 minutes |

## Gain of each part

`go test ./internal/auditor -run UnderChurn -v`: 32 servers of 16 operators, 30 virtual minutes, three runs each, with parts of the first
version disabled. The figures are minutes verified after detection.

| Cheat | None | All but inheritance | Inheritance only | All |
|---|---|---|---|---|
| Invalid reports | Never detected | 0 to 1.1 | Detected once, after 28 minutes | 0 |
| Flood | 0 | 0 to 0.2 | 0 | 0 |
| Withholding | 3.9 to 8.5 | 3.2 to 7.0 | 0 | 0 |
| False verdicts | 1.6 to 6.4 | 4.3 to 7.9 | 0 | 0 |
| False receipts | 5.7 to 14 | 3.0 to 8.3 | 0 to 5.9 | 0 |
| False repairs | 20 | 1.2 to 4.8 | 20 | 0 |

## Options

| Option | Outcome |
|---|---|
| New outcomes or fields in the attestation | Rejected: the released server refuses both. The expiry uses a failing verdict's epoch, which it ignores |
| One fixed penalty for every failure | Rejected. Withholding, verdicts and files can be checked again in one audit, so a server that stops is passed within a round. Only offenses need a timer |
| A lifetime counted from inheritance | Rejected: each new auditor would renew it. The expiry is absolute, and the fourth latest of seven |
| Penalties that double | Not built. A continuing cheat renews its failure anyway, and doubling multiplies what a brief Byzantine majority can do |
| One offense suffices | Not built. At 600 servers an auditor would still wait 6 minutes for one. A referral costs nothing without a cheat |
| A portable receipt that any auditor checks | Not built. Its receiver cannot tell whether the signer's disk was replaced since, so one auditor could frame a server. A voter affects only its own operator's verdict |
| Non-voters fetch every change set | Not built: skipping them is what keeps the control plane's CPU low |
| No first pass while the verdicts look excessive | Rejected. An honest server looks the same for up to a minute after a partition ends |

## What failed

| Version | Failure | Fix |
|---|---|---|
| Auditors inherit from the current verdicts only | A withholder was verified 21% of the time on a real mesh. A partition, its end and a power loss each left nobody to inherit from | Every server stores the failure on disk |
| The same | Found by reasoning: four Byzantine operators that start first after a power loss audit everyone, and could fail the whole mesh for 10 minutes | Nothing is inherited unless over two thirds of the operators are available |
| Failures on disk | False verdicts take 2.5 minutes to observe, which four auditors seldom had at once: first detection after 438 s | An auditor stores its own verdicts too |
| The same | A withholder that was detected inside a partition was passed after it | Any accusation brings the first relay check forward. A wrong answer starts no pass |
| Inherited files were the union of all verdicts | I had accepted that as bounded. A review showed that 2 of 7 auditors could prolong an honest failure from 15 s to 18 minutes | A majority of the lists must have an unproven file |
| A retired file was no longer asked for | False receipts were verified 24% and 26% of the time. For one cheat, the workload had retired each denied file within a minute. For the other, one observer had shown a failure for one poll, two minutes before a majority had one | A denied file must be proven, retired or not |
| Any denial outlasts a retirement | A review showed that an honest repairer, which skips a file that its auditors do not yet know to be retired, was failed for 10 minutes | A denial counts once the auditor's manifest shows that the file was live in the response's epoch |

A wrong guess: I tried to avoid the first pass after a power loss by counting verdicts on servers that are not verified yet. It failed in half of
the runs, because the cheat's first attestation may have no false verdict. A suspected server now waits one round for its first pass.

## Real meshes

272 servers of 68 operators on 8 cores of a shared machine, default policy, one write a second, 27 other servers killed every 30 s, no partition.
`mirrormesh-testnet record` ran for 12 minutes on 0422538 and 13 on 182f008, once each. A cell gives, for each cheat, the share of polls in which it
was verified after detection, and the seconds to detection.

| Cheat | 0422538 | 182f008 |
|---|---|---|
| Flood | 0.3% (17) | 0.4% (23) |
| Invalid challenges | 0.5% (45) | 0.3% (19) |
| Forged, replayed, cross-archive evidence | Never detected; 100% (420); 99.8% (353) | 0.2% (54); 0.2% (54); 0.7% (50) |
| Withholding | 17% (110); 53% (177) | 0% (162); 0% (176) |
| False accusations; collusion | 44% (178); 8% (220); 12% (244) | 0.2% (54); 0.1% (282); 0% (180) |
| False receipts | 22% (539); 40% (363) | 0% to 1.4% for five (130 to 462) |
| False repairs | Neither of two detected | 0% (94); 0% (661) |

The last two can cheat only when a change set names them or they are chosen to repair. No honest server failed for conduct in either run.
A run of 11 minutes on the last version, 785aab4, detected 16 of the same 17 cheats. Evidence, floods, withholding and verdicts were verified in
at most 0.3% of the polls, false repairs in 0% and 1.5%, and false receipts in 0.2% to 2.5%. One signer of false receipts was not detected, and I did not
establish whether a change set had named it.
On a cluster, a colluder that was first detected inside a partition was verified again after it, in about half of the polls. Its new auditors passed it for the 2.5 minutes
that they need to observe it, and so did a replacement auditor inside the partition. The rejected option above, applied only to a server that someone accuses of false verdicts, closes that
(`TestFalseVerdictsThatAreDetectedInPartitionStayUnverifiedAfterIt`: verified 2 s after the partition before, never in 30 runs after).

In a mesh of 36 servers under `--accelerate 5`, with 14 on 0422538, 18 upgraded one by one and 4 cheats, no honest server failed for conduct.

## A wrong test

The churn test failed in 3 of 64 runs, for false receipts. In all 5 traces it had started counting at three such verdicts plus another cheat's false one, which is no majority that
an auditor could inherit. It now counts from a majority of verdicts on conduct, with the same limits, and passed 96 of 96 runs. A reviewer who did not write the change accepted it.
Three traces also show a restarted auditor losing a verdict that was 25 s old, which fits the 30 s between writes. A new failure is now written in the step that records it, and only
extensions wait for the 30 s. A failed write was never repeated, and now is. Both have unit tests that fail on the old code; the gain on a mesh was not measured apart.

## Cost

Without a cheat or a publish there is no new message, timer or write. A step compares one pointer per server, as it did for logging.
With 14 cheats and one write a second, referrals were 0.18% of the honest servers' peer bytes, and receipt samples 0.009%. While a cheat is
failing, every server rewrites one small file at most every 30 s, and once for each new failure. Idle CPU was not measured.

The price is that a Byzantine majority of one minute keeps an honest server unverified for 10.8 minutes (`misconduct`) or 20.8 (`false_receipt`),
where it was 12 s. What stays undetected is in [the threat model](../docs/design/threat-model.md#misconduct-that-stays-undetected).

# Padded membership changes starved publications

**Found by** the peers tester, a model (`peers/padded-changes-starve-publications`): three operators filled each set with 4 MiB of their own, and no file was saved in 45 s.

**Cause.** Membership changes preceded all publications. They were also charged to the forwarding server's operator, and four operators could fill the pool.

**Fix.** The pool has ranks: evidence, the admins' changes, the oldest publication, small edits, other publications, large edits. A full pool drops large edits.
Membership changes are limited by subject, not by forwarder. A proposer builds again if invalid changes took the place of others.

Rejected: refusing unused fields. Names in `update-servers` and endorsements can pad a change too, and honest edits of many servers are large.

**Test:** `TestPaddedEditsDisplaceNoPublication`, seen to fail without the ranks.

**Script:** passes, with and without `--control`. The file was saved in 0.4 s and 2 epochs.

**Cost.** An edit above 32 KiB waits while publications fill every set. An operator can still make idle voters certify 4 MiB in each epoch, until the admins remove it.

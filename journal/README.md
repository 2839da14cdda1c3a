# The journal

Each file here records one design decision: the problem, every option with its numbers, and what failed. An entry describes the code of its own time.
[The design documents](../docs/design/architecture.md) describe today's product.

- **Current:** the product still follows the decision. Its figures and the names in it may be old.
- **Superseded:** the linked entry has replaced it.

A model assigned these marks, from parts of each entry and the design documents. They are model-labelled.

Add a new decision, measurement or review to this directory, with a row below, and update the marks of the entries that it replaces.
The record of a single bug goes into [`bugs/`](bugs/), which has no index: each file is named for its symptom.
A name such as `storage/damaged-copy-needs-own-tree` is that of a tester's reproduction script, which is not in this repository.

## Epochs and membership

| Entry | Subject | Status |
|---|---|---|
| [epochs-are-not-a-log](epochs-are-not-a-log.md) | Why an epoch is not an entry in a total-order log | Current |
| [restart](restart.md) | Restart: voting after a disk that may be old | Current |
| [former-voters](former-voters.md) | Former voters with old disks | Current, except for its rules for choosing a history: see [signed-recovery](signed-recovery.md) |
| [intact-voters-and-witnesses](intact-voters-and-witnesses.md) | Intact voters and witnesses | Current |
| [save-latency](save-latency.md) | Save latency with 150 voters | Current |
| [bulk-epochs](bulk-epochs.md) | Large change sets on slow links | Current, except for the timers: see [saving-resumes-with-the-quorum](saving-resumes-with-the-quorum.md) |
| [saving-resumes-with-the-quorum](saving-resumes-with-the-quorum.md) | Saving resumes with the quorum | Current |
| [stall-after-an-overload](stall-after-an-overload.md) | The stall after an overload | Current |
| [length-of-a-round](length-of-a-round.md) | The time that a round allows for a build and a transfer | Current |
| [cost-of-a-check](cost-of-a-check.md) | The cost of a change's check | Current |
| [first-epoch-after-a-restart](first-epoch-after-a-restart.md) | The first epoch after a restart of all servers | Current |
| [aggregate-signatures](aggregate-signatures.md) | Aggregate signatures for quorums | Current |
| [membership-changes](membership-changes.md) | Membership changes | Current, except for "No recovery key": see [signed-recovery](signed-recovery.md) |
| [changing-settings](changing-settings.md) | Settings that change, and who gets a vote | Current |
| [format-3](format-3.md) | Format 3 | Current |
| [open-issues-of-keys-and-time](open-issues-of-keys-and-time.md) | Three issues that format 3 leaves open | Current |

## Recovery

| Entry | Subject | Status |
|---|---|---|
| [signed-recovery](signed-recovery.md) | Recovery is a signed act | Current |
| [merging-abandoned-histories](merging-abandoned-histories.md) | Keeping and merging the saves of an abandoned history | Superseded by [one-plan-for-a-merge](one-plan-for-a-merge.md) |
| [one-plan-for-a-merge](one-plan-for-a-merge.md) | A merge has one plan, and one commit | Current |
| [deletion-guard](deletion-guard.md) | One rule guards every deletion | Current |

## Manifest and ledger

| Entry | Subject | Status |
|---|---|---|
| [manifest-tree](manifest-tree.md) | The manifest tree | Current |
| [certified-table](certified-table.md) | One table beside the manifest | Current |
| [superseded-versions](superseded-versions.md) | Superseded versions, and purges | Current |
| [ledger-storage](ledger-storage.md) | The ledger on Pebble | Current, except for the levels' settings: see [ledger-of-a-bulk-load](ledger-of-a-bulk-load.md) |
| [ledger-growth](ledger-growth.md) | What grows in the ledger | Current |
| [manifest-sync](manifest-sync.md) | Manifest synchronization | Current, except for the sort of a large import: see [first-synchronization](first-synchronization.md) |
| [first-synchronization](first-synchronization.md) | A large import is sorted and written once | Current |
| [ledger-of-a-bulk-load](ledger-of-a-bulk-load.md) | The ledger of a bulk load: pending index records, a merge for the rebuild, a Bloom filter, and the order of commits | Current |

## Freshness

| Entry | Subject | Status |
|---|---|---|
| [freshness-certificates](freshness-certificates.md) | Freshness certificates replace confirmation, leases and polls | Current, except for the size of a certificate: see [freshness-quorum-and-nonces](freshness-quorum-and-nonces.md) |
| [freshness-quorum-and-nonces](freshness-quorum-and-nonces.md) | A quorum, or a nonce, in each freshness certificate | Current |
| [reads-under-freshness-certificates](reads-under-freshness-certificates.md) | Reads under freshness certificates | Current |
| [lagging-reads](lagging-reads.md) | Reads on a server that lags | Current |
| [authenticated-polls](authenticated-polls.md) | Who counts in a client's poll | Current only for the absence of a hash |
| [refresh-after-pause](refresh-after-pause.md) | Refresh after a pause | Superseded by [freshness-certificates](freshness-certificates.md) |
| [confirmation](confirmation.md) | Confirming the newest epoch | Superseded by [freshness-certificates](freshness-certificates.md) |
| [misses](misses.md) | Misses | Superseded by [freshness-certificates](freshness-certificates.md) |

## Peer links, gossip and background work

| Entry | Subject | Status |
|---|---|---|
| [peer-links](peer-links.md) | One prioritized link per pair | Current |
| [gossip](gossip.md) | Digest exchanges for attestations, announcements for evidence | Current |
| [report-delay](report-delay.md) | One rule for meshes of every size | Current |
| [control-plane](control-plane.md) | The control plane of 600 servers on one machine | Current, except for the threshold of 256 servers: see [report-delay](report-delay.md) |
| [background-priority](background-priority.md) | Idle priority for votes, gossip and planning | Superseded by [report-delay](report-delay.md) |
| [idle-cost](idle-cost.md) | The cost of an idle server | Current, except for raw system calls: see [pacing](pacing.md) |
| [background-cpu](background-cpu.md) | A server's background work | Current |

## Audits

| Entry | Subject | Status |
|---|---|---|
| [audit-rate](audit-rate.md) | The audit rate | Current |
| [auditor-assignment](auditor-assignment.md) | Who audits whom, and why a healthy server does not flap | Current |
| [audit-loss](audit-loss.md) | Audit losses that nobody else can cause | Current |
| [audit-snapshot](audit-snapshot.md) | Keeping every server's state cheap | Current |
| [sampling-by-segment](sampling-by-segment.md) | An audit sample reads one segment of its shard | Current |
| [misconduct](misconduct.md) | Cheats that prove their files | Current |
| [conduct-under-churn](conduct-under-churn.md) | Conduct under churn | Current |
| [lasting-failures](lasting-failures.md) | Failures that end with a proof | Current |
| [outsourcing](outsourcing.md) | Catching a server that fetches what it is challenged for | Current |
| [caps-and-audits](caps-and-audits.md) | Caps and legal blocks that do not fail audits | Current |
| [link-checks](link-checks.md) | Checking regions and link rates | Current |

## Placement and repair

| Entry | Subject | Status |
|---|---|---|
| [replica-count](replica-count.md) | Seven replicas, and repair at four | Current, except for repair to 7 at once: see [surplus-copies](surplus-copies.md) |
| [sybil-weighting](sybil-weighting.md) | Weighting operators against Sybils | Current |
| [regional-placement](regional-placement.md) | A fast copy in each region | Current |
| [secondary-copies](secondary-copies.md) | A second copy in each larger region | Current |
| [repair-decisions](repair-decisions.md) | Repair without storms | Current |
| [repair-order](repair-order.md) | Starting every repair in time | Current |
| [repair-under-churn](repair-under-churn.md) | Repair under ordinary churn | Current |
| [surplus-copies](surplus-copies.md) | Surplus copies are a cache | Current |
| [oversized-and-damaged-files](oversized-and-damaged-files.md) | Files that do not fit, and files damaged everywhere | Current, except for the list of missing files: see [inventory-gaps](inventory-gaps.md) |
| [status-cost](status-cost.md) | The cost of a status request in a partition | Current |
| [losing-the-fastest-tenth](losing-the-fastest-tenth.md) | Why shards lose all holders with the fastest tenth, and why the ranking stays | Current |
| [repairs-under-the-reference-load](repairs-under-the-reference-load.md) | The 736 repairs were due, and the 27 unverified servers may have been poll timeouts | Current |

## Storage

| Entry | Subject | Status |
|---|---|---|
| [content-proofs](content-proofs.md) | Proofs and verification of content | Current |
| [ingest-sync](ingest-sync.md) | Making uploads durable | Current, except that writers share syncs: see [uploads-yield](uploads-yield.md) |
| [several-disks](several-disks.md) | One server, several disks | Current |
| [conditional-receipts](conditional-receipts.md) | A pin ends when its save is decided | Current |
| [inventory](inventory.md) | An inventory without a walk | Current, except for its handling of missing files: see [inventory-gaps](inventory-gaps.md) |
| [inventory-gaps](inventory-gaps.md) | Each shard of an inventory has its own gap | Current, except for the limit on ranges: see [inventory-pages](inventory-pages.md) |
| [inventory-pages](inventory-pages.md) | Exact inventories, in pages that are fetched on demand | Current |
| [retained-ranges-by-hash](retained-ranges-by-hash.md) | Retained ranges that do not fit are fetched by hash | Superseded by [inventory-pages](inventory-pages.md) |

## Publishing

| Entry | Subject | Status |
|---|---|---|
| [publishing](publishing.md) | Publishing: uploads, receipts and submission | Current, except for sending every copy: see [upload-relay](upload-relay.md) |
| [publishing-over-real-links](publishing-over-real-links.md) | Publishing over real links | Current, except for sending every copy: see [upload-relay](upload-relay.md) |
| [upload-relay](upload-relay.md) | Uploading each byte once | Current, except for the order of the sources: see [publishing-at-the-limit](publishing-at-the-limit.md), and for small files: see [small-files-on-many-servers](small-files-on-many-servers.md) |
| [uploads-yield](uploads-yield.md) | Uploads yield to votes, freshness and audits | Current |
| [small-files-on-many-servers](small-files-on-many-servers.md) | Direct pushes against feeders for small files | Current |
| [loading-600-servers](loading-600-servers.md) | Where the time of a bulk load goes at full size | Current |
| [publishing-at-the-limit](publishing-at-the-limit.md) | The timeline of a large publish: striped pushes, divided jobs and broadcast changes | Current |
| [batch-windows](batch-windows.md) | Separate windows for uploads and submissions | Current |
| [stranded-file](stranded-file.md) | A saved file on servers that nobody asks | Current |
| [reading-the-source-once](reading-the-source-once.md) | Reading a source once, and not at all if it is unchanged | Current |
| [importing](importing.md) | Importing from S3 and from URLs | Current |
| [imports-and-the-aws-sdk](imports-and-the-aws-sdk.md) | What an import trusts, and the move to the AWS SDK | Current |
| [fences](fences.md) | Fences order abandoned changes | Current |
| [revising-a-precondition](revising-a-precondition.md) | How a publish gets past unrelated writers | Current |
| [work-budget](work-budget.md) | A work budget for preconditions | Current |
| [one-command-one-epoch](one-command-one-epoch.md) | One command, one epoch | Current, except for the rebuild of the index: see [ledger-of-a-bulk-load](ledger-of-a-bulk-load.md) |
| [publisher-prefixes-and-tags](publisher-prefixes-and-tags.md) | Publishers' prefixes, their names on entries, and tags | Current |
| [slow-holders-among-many](slow-holders-among-many.md) | A publisher's window and its jobs among 600 slow holders | Current |
| [work-for-each-epoch](work-for-each-epoch.md) | What every server does with each epoch, apart from its ledger | Current |

## Reading

| Entry | Subject | Status |
|---|---|---|
| [resolution](resolution.md) | Resolving paths from cached manifest pages | Current, except for refreshes and polls: see [reads-under-freshness-certificates](reads-under-freshness-certificates.md) |
| [scheduler](scheduler.md) | One scheduler for all reads | Current |
| [paced-requests](paced-requests.md) | Paced requests, yielding reads and slow start | Current, except for the window and the order of its backlog: see [admission-window](admission-window.md) |
| [read-tail](read-tail.md) | The slowest 1% of reads | Current, except for the window, split pieces and failed servers: see [admission-window](admission-window.md), [distant-holders](distant-holders.md) and [suspects](suspects.md) |
| [distant-holders](distant-holders.md) | Splitting a piece from another region between connections | Current |
| [suspects](suspects.md) | Servers tell readers which servers have failed them | Current |
| [hedging-on-stalling-machines](hedging-on-stalling-machines.md) | Hedging among 600 servers that stall | Current |
| [congested-reader](congested-reader.md) | A reader whose own machine is the bottleneck | Current, except for the window and slow holders: see [admission-window](admission-window.md) |
| [admission-window](admission-window.md) | A window that follows goodput, and the check of a reader's congestion | Current |
| [receive-window](receive-window.md) | The receive window | Current, except for the weights in the admission window: see [admission-window](admission-window.md) |
| [relayed-lookups](relayed-lookups.md) | A near server that relays, against one that names sources | Current, except for the choice of the server: see [shard-hints](shard-hints.md) |
| [shard-hints](shard-hints.md) | Sending a lookup to a holder | Current |
| [holder-map-before-audits](holder-map-before-audits.md) | The holder map before the first audits | Current |
| [reads-after-a-restart-of-all](reads-after-a-restart-of-all.md) | Reads after a restart of all servers | Current |
| [http-version](http-version.md) | HTTP/1.1 against HTTP/2 | Current |
| [read-cost](read-cost.md) | The CPU cost of a read inside a mesh | Current, except for the choice of mirrors: see [scheduler](scheduler.md) |
| [cpu-under-the-reference-load](cpu-under-the-reference-load.md) | Where the CPU time of the reference load goes | Current, except for the reader: see [reader-wake-ups](reader-wake-ups.md) |
| [read-latency](read-latency.md) | Read latency at 20,000 reads a second | Superseded by [scheduler](scheduler.md) and [report-delay](report-delay.md) |
| [hedging](hedging.md) | Choosing a mirror, and when to ask a second one | Superseded by [scheduler](scheduler.md) |
| [cold-hedging](cold-hedging.md) | Hedging before the first latency sample | Superseded by [scheduler](scheduler.md) |
| [silent-servers](silent-servers.md) | Reading past silent servers | Superseded by [scheduler](scheduler.md) |
| [outage-recovery](outage-recovery.md) | Recovering from an outage of all servers | Superseded by [scheduler](scheduler.md) |
| [hot-files](hot-files.md) | Spreading a popular file | Superseded by [scheduler](scheduler.md) and [piece-cache](piece-cache.md) |
| [lookups-of-new-clients](lookups-of-new-clients.md) | The round trips and bytes of a lookup among 600 servers, and what a new client lost at its start | Current |
| [parked-reads](parked-reads.md) | One search for all reads of an unreachable mesh, and what keeps the first epoch above 5 s | Current |
| [reader-wake-ups](reader-wake-ups.md) | Fewer thread wake-ups in a reader | Current |
| [work-stealing](work-stealing.md) | What the tail of reads consists of, and forty variants of the scheduler, of which none was kept | Current |

## Data sets on a reader's machine

| Entry | Subject | Status |
|---|---|---|
| [bulk-downloads](bulk-downloads.md) | Bulk downloads | Current |
| [listing-in-parts](listing-in-parts.md) | Listing in concurrent parts | Current |
| [local-write-pipeline](local-write-pipeline.md) | Writing files without stalling the network | Current |
| [hash-cache](hash-cache.md) | Remembering the hashes of local files | Current |
| [stored-listings](stored-listings.md) | An update lists only what has changed | Current |
| [content-cache](content-cache.md) | One content cache for a machine, and one for a site | Current |
| [mount](mount.md) | A mount | Current |
| [library-facade](library-facade.md) | The library as a facade, and its file system | Current, except for its read-ahead: see [content-cache](content-cache.md) |
| [python-package](python-package.md) | Verified reads from Python | Current, except for its read-ahead: see [content-cache](content-cache.md) |
| [get-tree](get-tree.md) | Downloading a tree | Current, except for its workers and syncs: see [local-write-pipeline](local-write-pipeline.md) |
| [gateway-prefetch](gateway-prefetch.md) | Prefetching for the clients of a gateway | Superseded by [content-cache](content-cache.md) |

## Serving HTTP

| Entry | Subject | Status |
|---|---|---|
| [http-server](http-server.md) | The HTTP server and client of the byte path | Current |
| [pacing](pacing.md) | A server protects its own link | Current |
| [unstable-p99](unstable-p99.md) | Why the p99 in namespaces was unstable | Current |
| [piece-cache](piece-cache.md) | A disk cache of pieces | Current, except on a reader's gateway: see [content-cache](content-cache.md) |
| [sendfile-and-cache](sendfile-and-cache.md) | sendfile or a verified cache | Current, except for the copies in memory: see [piece-cache](piece-cache.md) |
| [gateway-memory](gateway-memory.md) | Memory of a gateway with 5,000 slow readers | Current |
| [request-budgets](request-budgets.md) | A request ends with its connection, and its work waits for a slot | Current |
| [one-view-for-each-request](one-view-for-each-request.md) | One view of a version and its mark for each request | Current |
| [http-dates](http-dates.md) | Dates for plain HTTP clients | Current, except in S3: see [stateless-http-rules](stateless-http-rules.md) |
| [s3-and-browsers](s3-and-browsers.md) | S3, browsers and GDAL on the ordinary routes | Current, except for dates and the detection of S3 clients: see [stateless-http-rules](stateless-http-rules.md) |
| [stateless-http-rules](stateless-http-rules.md) | Stateless rules for standard clients | Current |
| [stable-address](stable-address.md) | A stable address that redirects | Current, except for the destination: see [stateless-http-rules](stateless-http-rules.md) |

## Pages and reports

| Entry | Subject | Status |
|---|---|---|
| [dashboard](dashboard.md) | Dashboard | Current |
| [data-set-pages](data-set-pages.md) | Data set pages, search and ZIP | Current |
| [history-and-reports](history-and-reports.md) | History and reports | Current |

## Test equipment

| Entry | Subject | Status |
|---|---|---|
| [simulator](simulator.md) | The simulator | Current |
| [testnet](testnet.md) | The test network and its load generator | Current |
| [cheats](cheats.md) | Cheats and accidents on real processes | Current |
| [wide-area-equipment](wide-area-equipment.md) | Equipment for the reference network | Current |
| [independent-verifier](independent-verifier.md) | A second implementation of the verifiers | Current |
| [known-issues](known-issues.md) | Tests of the open bugs | Current for the marker of an expected failure. [The list](../docs/known-issues.md) has the open bugs |
| [code-structure](code-structure.md) | The node's wiring, the test harnesses and the structure of the code | Current |
| [race-detector-page-faults](race-detector-page-faults.md) | Page faults of the race detector, which made the library's tests miss their timeouts | Current |

## Measurements

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | Baseline |
| [figures-of-3b09a2e](figures-of-3b09a2e.md) | The figures of 3b09a2e and earlier |
| [separate-machines](separate-machines.md) | What broke on separate machines |
| [thousand-machines](thousand-machines.md) | One run on 1,000 machines |
| [cost-of-correctness](cost-of-correctness.md) | What the correctness fixes cost a read and a save |
| [exclusion-at-low-bandwidth](exclusion-at-low-bandwidth.md) | Exclusion within 60 s on slow links |
| [data-set-round-figures](data-set-round-figures.md) | Figures of the data-set changes |
| [reads-on-separate-machines](reads-on-separate-machines.md) | Why separate machines give a higher p99 |
| [where-the-time-goes](where-the-time-goes.md) | Where the time of a read goes, on 500 machines |
| [two-thousand-servers](two-thousand-servers.md) | One server among 2,000 |
| [figures-of-9d1407e5](figures-of-9d1407e5.md) | The figures of 9d1407e5, against 242c180e |
| [figures-of-ed2119cc](figures-of-ed2119cc.md) | The figures of ed2119cc, against b01715cf, and those before format 4 |

## Checks of the promises

| Entry | Subject |
|---|---|
| [promise-check](promise-check.md) | The independent promise check |
| [soak](soak.md) | The soak |
| [soak-after-fixes](soak-after-fixes.md) | The soak fails after the fixes |
| [soak-under-format-4](soak-under-format-4.md) | The soak under format 4 |
| [soak-and-cold-clients](soak-and-cold-clients.md) | The soak, and clients that start in a partition |
| [history-load-runs](history-load-runs.md) | Five runs of the history load |
| [power-loss-runs](power-loss-runs.md) | Power loss and device errors on real file systems |
| [admitted-limits-runs](admitted-limits-runs.md) | Runs for the admitted limits |
| [repeated-cheat-runs](repeated-cheat-runs.md) | Three fixes that had no repeated run |
| [intermittent-failures](intermittent-failures.md) | Intermittent test failures |
| [recovery-testing](recovery-testing.md) | Trying to lose a confirmed save through recoveries |
| [regressions-of-format-4](regressions-of-format-4.md) | Regressions of format 4 |
| [testing-fences-and-stages](testing-fences-and-stages.md) | Testing fences, stages and prefixes from outside |
| [testing-data-set-downloads](testing-data-set-downloads.md) | Testing the downloads of data sets |
| [independent-test-of-publishing](independent-test-of-publishing.md) | An independent test of relayed uploads, the hash cache and imports |
| [independent-test-of-storage-and-audits](independent-test-of-storage-and-audits.md) | Independent test of inventory pages, samples, imports, second copies and relays |
| [independent-test-of-the-mount-and-caches](independent-test-of-the-mount-and-caches.md) | An independent test of the mount, the caches, revert and tags |
| [independent-test-of-pages-and-reports](independent-test-of-pages-and-reports.md) | An independent test of pages, ZIP, events and reports |
| [independent-test-of-the-window-and-suspects](independent-test-of-the-window-and-suspects.md) | An independent test of the admission window, suspects and split pieces |
| [independent-test-of-reads](independent-test-of-reads.md) | An independent test of lagging servers, shard hints and the congested reader |
| [final-check-of-the-promises](final-check-of-the-promises.md) | The final check: mounts, relayed uploads, atomic publishes and recoveries under faults |
| [final-check-of-the-packages](final-check-of-the-packages.md) | The final check of the README, the three packages, the files that users write and the documents |
| [testing-aggregate-signatures](testing-aggregate-signatures.md) | Testing aggregate signatures, `--no-wait` and Restart |
| [independent-test-of-the-bulk-ledger](independent-test-of-the-bulk-ledger.md) | A model's test of the bulk ledger, the recovery fixes and the tests in virtual time |
| [independent-test-of-the-faster-reads](independent-test-of-the-faster-reads.md) | An independent test of speculative, parked and coalesced reads, and of uploads |

## Reviews, and lists of suspected bugs

| Entry | Subject |
|---|---|
| [review](review.md) | Review of the finished product |
| [test-review](test-review.md) | Review of replaced tests, and of the read path |
| [admitted-limits](admitted-limits.md) | The limits that 420af68 admitted |
| [eased-rules-review](eased-rules-review.md) | Review of the rules and tests that were eased after a failure |
| [changed-promises](changed-promises.md) | Promises whose wording changed |
| [safety-review-of-format-4](safety-review-of-format-4.md) | A review of format 4 against liars and wrong clocks |
| [review-of-disks-and-protocol-changes](review-of-disks-and-protocol-changes.md) | A review of several disks, and of the protocol changes since e4dcea33 |
| [review-of-the-testers-fixes](review-of-the-testers-fixes.md) | A review of the testers' own fixes |
| [review-of-the-last-changes](review-of-the-last-changes.md) | A review of broadcasts, stripes, the merge's `--keep` and repair's waits, and tests of the open bugs |
| [review-of-the-freshness-changes](review-of-the-freshness-changes.md) | A review of unstored statements, shared flights, evicted links, parked reads and the changed tests of uploads |
| [independent-test-of-request-budgets](independent-test-of-request-budgets.md) | An independent test of the request budgets |
| [independent-test-of-sources-and-imports](independent-test-of-sources-and-imports.md) | An independent test of the fixes to sources, local copies and imports |
| [independent-test-of-views-and-clients](independent-test-of-views-and-clients.md) | An independent test of the fixes to routes and clients |
| [independent-test-of-recovery-and-disks](independent-test-of-recovery-and-disks.md) | An independent test of the fixes to merges, recoveries and disks |
| [independent-test-of-commits-and-uploads](independent-test-of-commits-and-uploads.md) | An independent test of the fixes to commits, rounds and uploads |
| [audit-leads](audit-leads.md) | Leads on audits |
| [storage-leads](storage-leads.md) | Suspected storage bugs without a script |
| [operator-leads](operator-leads.md) | Leads on the operator's tools |
| [leads-of-the-third-core-tester](leads-of-the-third-core-tester.md) | Leads of the third core tester |
| [leads-of-the-last-core-testers](leads-of-the-last-core-testers.md) | Histories and leads of the last core testers |
| [leads-of-the-fourth-operations-tester](leads-of-the-fourth-operations-tester.md) | Leads of the fourth operations tester |
| [leads-of-the-last-audit-and-storage-testers](leads-of-the-last-audit-and-storage-testers.md) | Leads of the last audit and storage testers |
| [leads-of-the-last-clients-tester](leads-of-the-last-clients-tester.md) | Leads of the last clients tester |
| [wrong-answers-that-stay](wrong-answers-that-stay.md) | The wrong answers that stay, and why |

# One view for each request

## Problem

Model testers and a model's design review found 17 wrong answers and broken promises in ZIPs, listings, redirects and pages, and none in a plain read of a file.
Each route stated the rules again: five parsers read a version, three places chose an epoch, and the last guard of a download took "unknown" for "live".

## Decision

| Rule | Its one place |
|---|---|
| Read `?epoch=` and `?tag=` | `lookup.ParseVersion`, also for `get URL` and the dashboard |
| Choose the epoch of a directory, and convert its miss | `lookup.View`. A confirmed view passes its newest epoch to `List`, so the mark and the tree agree |
| Mark a response of the gateway | `plain.Request.AddConfirmation`, through `RunInView` for directories |
| Status of a miss | `lookup.FindStatus` |
| Find a tag | `lookup.TagFinder` |

`TestEveryRouteGivesTheTrueAnswerOrAMarkOr503` has 20 rows, 7 states of a file and 11 pairs of a role and a state, over real ledgers and both catalogs. It takes about 6 s.
196 of its requests failed before the change. `TestEveryRouteIsInTheTable` fails for a prefix of the gateway that has no row.
It lacks the site cache, the search, the dashboard, and Metalink on a gateway.

## Options

| Option | Outcome |
|---|---|
| A view that holds a tree | Rejected. A slow listing would outlast the pages of its root, and a gateway has no tree. An epoch and a lower bound for the manifest give the same answers |
| A view for single files too | Rejected. `Resolve` already returns the file and its mark together, and a gateway would need a second query |
| The mark of a redirect in the query | Rejected: git derives URLs from the target, and requires its own query at the end |
| The mirror marks every version that is no longer live | Rejected. It costs a lookup for each redirect, and marks correct answers for up to 3 s after each replacement |
| The mark in the version tag | Chosen. As a suffix it got 400 from earlier mirrors, so it is [part of the digest](bugs/earlier-mirror-refused-unconfirmed-redirect.md) |
| Refuse every unknown parameter | Rejected: git and link trackers add some. Only a misspelled `epoch` or `tag` is refused |
| A server without a certificate polls its peers before each answer | Rejected: a cut-off server would delay every read by 1.5 s |

## Cost

Three alternating runs against b6a80594, on a loaded machine, over loopback with a fake catalog:

| Request | Allocations before, after | Time before, after |
|---|---|---|
| A small file | 56, 56 | 64 to 73 µs, 48 to 65 µs |
| The same with `?epoch=` | 59, 56 | 61 to 73 µs, 46 to 71 µs |
| A ZIP of 100,000 small files | 8.1 million, 8.1 million | 1.18 to 1.56 s, 1.14 to 1.45 s |
| A ZIP of one 32 MiB file | 348, 358 | 32 to 44 ms, 44 to 47 ms: see [its bug](bugs/zip-failed-in-streaming-readers.md) |

A redirected read resolves its version once, where it resolved it twice. A gateway's page of a past version scans the changes since then twice, once for each newest epoch.

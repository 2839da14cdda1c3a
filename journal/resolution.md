# Resolving paths from cached manifest pages

## Problem

A read must be one round trip when warm, must never use an epoch older than one the client has seen, and must find a
file as soon as its publish has returned. With publishes running, the manifest root changes about twice a second,
and a certificate of 101 signatures takes about 5 ms to check: the whole p99 target.

## Options

These were compared by arithmetic before building; only the last was built.

| Option | Why not |
|---|---|
| Cache results (path to entry) with a time limit | Breaks "never older than an epoch seen": a client that has verified epoch 12 may answer from epoch 9. Each path also costs its own query |
| Resolve every miss at the server's newest root | A new root for nearly every miss, so a 5 ms certificate check and new upper pages on the read path. At 64 clients and 2 epochs/s that is 0.64 of a core |
| A signed answer from each server | One signature instead of 101, but it trusts that server |
| Cache pages, and resolve at the client's own root | Chosen |

## Choice

The cache holds content-addressed pages, which never go stale, and a lookup is a walk from the newest verified
root. On a miss the client lists the pages that it has on the way down, and the server sends the rest **for the client's
root**. The server repeats the lookup at its own root and sends a certificate only if the result differs. A background
refresh moves the root every 20 s while the client reads. The holder that sends the bytes confirms the path, so a
replaced or retired file is noticed on the next read and not at the next refresh.

Negative answers are the only ones that a liar can profit from cheaply: it proves absence at an old epoch, or denies a hash,
which has no absence proof. They are repeated at three operators, each of which first polls its peers. The first live
answer ends that poll, so a just-saved file costs one more round trip, not three.

One route serves lookups, listings and diffs. Server and client run the same `Query.Walk`, so "the answer is complete" means
only "the walk missed no page". Long listings are cut by bytes of new pages, not by entries: a cut by entries
makes no progress over a run of tombstones. Parts of one listing may come from different roots, because the newest
manifest answers for every past epoch.

## Wrong guesses

- The first draft accepted any partial answer that was at least 1 MiB long. A liar could have padded it with unrelated
  pages. The limit now counts only pages that the walk read, and only those enter the cache.
- The first draft kept one list of servers, into which each holder map was merged. A false map could have pushed the
  archive file's servers beyond the retry limit. The two lists are now separate and alternate.

## Known weakness

The operator index in an answer is not authenticated, and the archive file does not say who runs each URL. An operator
with three of the listed URLs can pose as three. Signing answers would close that, at one signature per negative answer.

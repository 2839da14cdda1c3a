# One table beside the manifest

## Problem

Fences, tags and staged operations all need certified state that is imported with a snapshot, written to the backup file, collected and proven to clients.
The manifest could not hold it: its entries are never deleted, and every reader sees them.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| In the membership | It is sent and hashed whole. A million staged operations are 150 MB |
| A tree and a header field for each user | Every loop over roots, the recovery's first header and both verifiers change with each new user |
| Manifest entries with reserved paths | The values are file descriptions, and every query would need a filter that a proof must cover |
| **One tree of opaque rows in the same page format, shared by key prefix** | |

The first byte of a page says which tree it belongs to, and a walk checks it. A client chooses the root of its query, so without that check it could have a table
parsed as entries. Import, backup and collection loop over `Header.ListRoots`.

## What deletion needed

The page boundaries depend only on the records, so deleting is merging without the record. One case was new: a deletion can leave only the last page of an interior
level, which may have one record, and then the root is further down. A model test compares the root and the set of pages with those of a tree that is built afresh.

A row of 10 KiB under a key of 4 KiB would overflow a page that ends at a weight of 24 KiB, so table pages end at 16 KiB.

## Cost

Each epoch with a publication now rewrites a few table pages too. Three tests that counted the ledger's pages had to count both trees.

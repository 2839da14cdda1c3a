# A small file stayed lost although each chunk was intact somewhere

**Found by** the journal of 420af68 (J9). A model reproduced it on two servers, with 8 KiB of zeros at different offsets in the two copies of a file of 100 kB.
The file was still unreadable after 120 s.

**Cause.** Two copies have no majority, and 16 differing chunks have 65,536 combinations. The merge tries 1,024.

**Fix.** For each pair it also combines 4 KiB pages, which repairs up to 10 damaged ones. It then joins a prefix of one copy to the rest of the other, at every chunk in which they differ. That repairs one damaged range of any length in each copy.

**Test.** `TestMergeCopiesRepairsOneDamagedRangeInEachOfTwoCopies` and `TestMergeCopiesRepairsTenAlternatingPages` failed without the fix. The script passes in 8 s, and so does its control.

**Cost.** At most 1,280 more hashes for each pair of copies, after the earlier 1,024 have failed.

**Left.** Damage that alternates between all pairs of copies, in over 10 pages without a majority. The file's hash is the only check, so each further page doubles the search.
A stored tree for each small file would avoid that, at twice the inodes, and was not tried.

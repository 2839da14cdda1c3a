# Evidence that found the pool full was lost

**Found by** the peers tester, a model, by reading. An operator with many servers could fill the 8 MiB for evidence, and an accomplice's double vote was then offered again only after a restart.

**Fix.** The voter keeps the accused keys of dropped evidence, and loads it from gossip's store once its other evidence is decided. Rejected: an unbounded pool.

**Test:** `TestEvidenceThatFindsThePoolFullIsCertifiedLater`, seen to fail without the fix. There is no script.

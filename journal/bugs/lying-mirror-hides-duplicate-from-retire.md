# One mirror made `retire` omit a path with the same bytes

**Found by** the second clients tester, a model.

**Cause.** The client took the first server's unproven list of locations.

**Fix.** It merges the lists of three servers. If no other answers in time, the first list still decides.

**Test.** `TestOneServerHidesNoDuplicate`.

**Cost.** Two more requests for each query, and a wait for silent servers. Not measured.

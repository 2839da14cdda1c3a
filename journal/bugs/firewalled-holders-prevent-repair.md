# Firewalled holders prevented a repair

**Found by** the clients tester, a model: `clients3/firewalled-holders-prevent-repair`. 5 of a file's 7 holders refused new connections. After 220 s all 7 still counted, so no repair began.

**Cause, fix and test.** Those of [the firewalled mirror](firewalled-mirror-stays-verified.md).

**Script.** At b528376 it passed once, and once with `--control`: 5 holders after 220 s, all reachable.

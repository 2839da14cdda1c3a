# Two quick restarts looked like a duplicate key

A fixer, a model, saw it once in a history test under faults: an honest server was `duplicate_key` after two restarts 9 s apart, the second inside a partition.

**Cause, inferred.** A new process reuses the sequences that its peers have not received. Each such reversal counted, up to two for each restart, and three within
90 s mean two live processes. One restart stayed below that, and two did not. The record has no attestations, so this was reproduced in the tracker only.

**Fix.** A reversal does not count if one incarnation ended before the other began. Two live processes overlap in time, which is still detected, and so are
equal times. A cheat gains nothing new: a fresh incarnation with a higher sequence never counted, and auditors compare the incarnation that answers them.

**Test.** The case "two restarts that lost counts" of `TestTwoLiveIncarnationsAreToldFromRestarts`, seen to fail without the fix. There is no script.

# A repeated `rotate-key` reported a failure although the key was in force

Found by the operations tester, a model (`operations/repeated-rotation-reports-failure`).

**Symptom.** `operator rotate-key` exited 5, and was certified later. Its repetition exited 1 with "use a new key", so the operator might discard the only valid key. `server rotate-key` did the same.

**Cause.** The second command drafts the change for the current revision, so the earlier one does not count as its effect.

**Fix.** The command reports "Certified" if the operator, or the server of that name, has the key and had another before.
**Rejected.** Accepting any current key: passing a first key by mistake would then look like a rotation.

**Tests.** `TestOnlyTheKeyOfAnEarlierRotationCountsAsRepeated`. The mesh test of key rotation now repeats both commands.
Another model saw both fail with `IsRepeatedRotation` disabled.

**Cost.** None.

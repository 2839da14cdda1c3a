# A conflict outlasted the removal of its holder

**Found by** the second operations tester, a model, from the code. After a recovery, the owner blocks the holder of a lost history and removes it. Taking its key out of `blocked_servers` would stop saving again.

**Cause.** Only a block suspended an entry of the `.conflict` file.

**Fix,** by the ledger fixer, a model. A certified removal counts as a block.

**Test,** seen to fail: `TestRemovedHolderOfAnotherHistoryStopsNoChange`. Not run on real processes. A holder that the recovered membership lacks cannot be removed, so its block must stay.

# One failed read of `holdings.state` cancelled a drain

Found by the fourth operations tester, a model. After one `EIO` at a start, a server that was safe to switch off stored files again.

**Cause.** The store took any refused read of a record for damage, and the intact file was overwritten.

**Fix.** It repeats a read that fails with `EIO` for 2.5 s, as the anchor does. That includes an expired pin, whose orphans would otherwise stay. [`drain.state`](state-loss-ends-drain.md) covers a lasting failure.

**Test**, seen to fail without the fix: `TestOneFailedReadLosesNoState`. The script passes with and without `--control`.

**Cost.** Each unreadable record delays a start by 2.5 s.

# Python: a chained URL ignored the option `epoch`

**Found by** the clients tester, a model, as a lead.

**Symptom.** `fsspec.open("simplecache::mirrormesh://PATH", epoch=N)` returned the newest version.

**Cause.** fsspec gives top-level options to the outermost file system, which ignores those it does not know.

**Fix.** `archive`, `epoch` and `server` also apply from the top level. Those under the key `mirrormesh` take precedence. There is no cost.

**Test.** `test_chained_url_uses_an_outer_epoch_option` failed before the fix.

# `restore-versions` exited 1 after one cancellation

**Found by** the third publish tester, a model: `change rejected (expired)`, while another publisher cancelled the pending changes.

**Cause.** Only `saveItems`, which `publish` and `retire` use, repeated an expired change.

**Fix.** A batch of restorations is repeated with new receipts, for the publisher's timeout.

**Test.** `TestRestoreVersionsRepeatsACancelledChange`, seen to fail.

**Cost.** None without a rejection.

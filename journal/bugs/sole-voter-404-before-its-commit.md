# The sole voter answered 404 until its own disk had the epoch

Found by the consensus tester, a model (`consensus/sole-voter-404-before-its-commit`). Another server had already received the certificate and
acknowledged the save.

**Cause.** A sole voter took its own ledger as confirmed, without looking at what it had signed.

**Fix.** It follows the rule of [isolated-voter-404-for-signed-epoch.md](isolated-voter-404-for-signed-epoch.md). Sending the certificate only after
the commit was rejected: it would slow saves and fix only this case.

**Test.** `TestVotersWithALockDoNotConfirmTheEpoch`, with one voter. It failed on 420af68.

**Script.** It passed with this fix: the voter answered 200 three times. So did `--control`.

**Cost.** A miss at the sole voter waits for a running commit.

The script's set-up is now impossible, since [a sole voter with a full disk confirms no save](full-sole-voter-anchors-no-confirmed-epoch.md). The test above shows the same trigger, a lock without its commit.

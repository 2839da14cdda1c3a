# Readers of a new file were sent to a mirror that lacked its epoch

**Found by** the clients tester, a model: `clients3/redirect-to-mirror-without-epoch`. A mirror that was cut off from its peers answered them with 503.

**Cause.** The redirector chose by shard and health alone.

**Fix.** `/v1/epoch` has the number in a header. The redirector prefers mirrors whose last check showed the file's epoch, and those of earlier releases, which show none.

**Tests.** `TestMirrorThatLacksTheEpochOfAFileIsTheLastResort` failed without the fix.

**Cost.** In the second after a save, that file's readers share fewer mirrors. Until the first check that shows its epoch, they may still get any.

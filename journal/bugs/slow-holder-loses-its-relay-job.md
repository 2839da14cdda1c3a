# A capped or full holder lost its relay job at the certificate

**Found by** a model that [reviewed the code](../review-of-the-testers-fixes.md).

**Cause.** A job below 256 KiB/s ended once its objects were live, so that repair could replace a trickling source. But repair does no better if the holder's own cap or link is the cause,
and starts the incomplete object again. A full server does not repair at all, so its copies stayed missing.

**Fix.** Until its offer expires, the job continues on a full server, and while all jobs together use a quarter of the certified link or of the cap.

**Test.** `TestSlowJobEndsOnlyIfRepairCanDoBetter`. It was not reproduced on separate processes.

**Cost.** A trickling source can occupy the job slots of a full server for the 1,000 epochs of an offer. A slow link that is neither certified nor capped still ends the job.

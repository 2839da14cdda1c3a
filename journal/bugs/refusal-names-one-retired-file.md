# `--allow-retired` published files that the refusal had not named

**Found by** a model tester. After `retire -r` of a data set, a `publish` was refused for its `LICENSE`, with the advice to pass `--allow-retired`. That flag would also publish `names.csv`, which neither the command nor its dry run had named. An empty file at its retired path needed the flag too.

**Cause.** The plan ends at its first refusal, and the flag applies to every file.

**Fix.** After a refusal the command plans once more without uploads, counts the other files with retired bytes, and names the first 100 with their reasons. An empty file is never refused.
Rejected: an exception for small or common files, since nothing tells a license from a short list of names.

**Tests.** `TestRefusalNamesEveryFileWithRetiredBytes`, and the empty file of `TestPublishRefusesRetiredBytesUnlessAllowed`.

**Cost.** A refusal takes the time of a dry run. A call that succeeds has none.

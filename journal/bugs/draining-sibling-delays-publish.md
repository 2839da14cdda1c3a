# A draining second server added 12 s to every `publish`

Found by the second operations tester, a model (`operations2/draining-sibling-delays-publish`).

**Symptom.** Among 1 to 3 operators, 40 small files took 10 to 14 s while one of an operator's two servers drained.

**Cause.** Repair extends a shard's window past a draining server. Uploads and mirror lists did not. So the operator's other server was a [substitute](../stranded-file.md),
which is used after 5 s, and the files were then offered to the draining server for another 5 s.

**Fix.** An upload extends its window past a server that answers "server is draining", as both releases do. The mirror list of a new file has the servers of both windows, since a draining server may also accept.
**Rejected.** Doing so for every status 507: a server may refuse one file without attesting that it is full, so readers would not extend their window.

**A full server** caused the same delay. The 5 s are for servers that are starting, so a window whose missing servers all answered 507 now gets its substitutes at once, and no second offer.
They are the same substitutes as before. `TestFullSiblingDoesNotDelayAnUpload` was seen to fail. On real servers, 3 saves took 12.0 s each before, and 9 took 0.2 s each after. A server that gains space within those seconds now gets its copy from repair.

**Tests**, seen failing without the fix: `TestWindowExtendsPastDrainingServersWithoutDelay`, `TestMirrorListOfANewFileHasTheSiblingOfADrainingServer`.

**Runs**, one each on a loaded machine. The script's three saves took 0.6 to 0.7 s. With one operator, a save took 12.2 s before and 0.3 s after, and both servers then served every file at once.

**Cost.** One more pass over the servers for the mirror list of a file with few holders. Not measured.

## Two leads of the same tester

**A sole operator's remedy.** `drain` on its voter advised two commands that are refused. It now names `operator standby` first (`TestDrainOfARequiredVoterNamesTheRemedyOfASoleOperator`).
Its last line says "Other servers hold" in place of "Other operators hold", which was false with one operator.

**Retired files.** `drain` does not hand them over within their retention. That is by design: repair copies no retired file, and a drain deletes nothing. The manual now says so.

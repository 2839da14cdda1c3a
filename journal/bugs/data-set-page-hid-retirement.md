# The page of a version hid its retirement, and offered only downloads that failed

**Found by** two model testers. A retired version was 200 with a default title. With one retired file, the ZIP was 410 and the command exited 4. Two tags were also cited under one name, and a deleted data set linked to a 404.

**Cause.** The fallback for a version without a description took "retired" for "absent". The totals had no count of retired files.

**Fix.** A retired description, or a version without a readable file, is 410. Any other page counts its retired files, omits the ZIP, and offers `--skip-retired`. A listing disables its ZIP button if it shows a retired file; one in a subdirectory still ends in the 410. A tag in the URL is the cited name.

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`, `TestVersionWithARetiredDescriptionIsGoneBesideANewerOne`, `TestCitationNamesTheSelectedTag`, `TestDeletedDataSetLinksToNoNewestVersion`. Both scripts pass.

**Cost.** The page of a past version looks up the newest description too, and on a gateway scans the changes since that version.

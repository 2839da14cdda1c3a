# `get` called a live directory retired

**Found by** the clients tester, a model, as a lead.

**Cause.** Without `-r`, it looked for a directory only after "not found". A directory in the place of a retired file gave exit code 4.

**Fix.** It also looks after "retired", which costs one listing, and exits 2.

**Test.** `TestGetDoesNotCallADirectoryRetiredForItsEarlierFile` failed before the fix.

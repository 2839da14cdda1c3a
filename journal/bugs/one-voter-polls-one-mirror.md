# With one voter in the checkpoint, one mirror decided a poll

Found by the proofs tester, a model (`proofs/one-voter-polls-one-mirror`). With the archive file from `init`, a lying mirror made `ls` print nothing
and `get -r --delete` empty a copy.

**Cause.** A poll needed as many operators as the client's old checkpoint had voters.

**Fix.** It always tries for three, and ends when no server is left. See [authenticated-polls.md](../authenticated-polls.md).

**Test.** `TestPollOfAnArchiveWithOneVoterAsksOtherServers`. It failed on 420af68.

**Script.** Passes in both of its cases. It also passes with `--control`.

**Cost.** In an archive of one or two operators, a poll asks every seed, and waits 3 s for a silent one.

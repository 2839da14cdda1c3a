# `revert` and `publish --tag` failed at once during a restart

**Found by** a model tester (`tester-core/commands-ignore-timeout-in-restart`). With all servers down for 5 s, both exited 5 after 0.1 s despite `--timeout 60s`.

**Cause.** They read the archive before the publisher's first call, without its retries. So did `staged discard`, `restore-versions`, and `publish` of a source with a private key.

**Fix.** Those reads have the same retries.

**Test,** seen to fail: `TestPublisherCommandsWaitForServersThatRestart`. The script passes.

**Cost.** These commands report a mesh that is down after 15 s, as `publish` does.

# A reload leaked an upload's space

Found by the storage tester, a model: `storage/reload-leaks-upload-space`. After a reload during a large upload, the process kept the deleted part open, outside the quota.

**Cause.** The collector aborted the suspended uploads when the services began to stop. The connection ended later, and its part was suspended in the stopped service.

**Fix.** That last abort closes the table, and a closed table aborts what it is given.

**Test**, seen to fail at 420af68: `TestUploadThatIsInterruptedAfterTheStopKeepsNoSpace`.

**Script.** It passes, with and without `--control`.

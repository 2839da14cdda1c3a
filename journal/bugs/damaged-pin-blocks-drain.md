# A damaged pin made every `drain` fail

Found by the fourth operations tester, a model. After one bit of a pin had changed, `drain` exited 5 until that pin expired.

**Cause.** The measurement stopped at the first unreadable pin.

**Fix.** Such a pin counts as one of every stored copy that is not live. The drain finishes if there is none.

**Test**, seen to fail without the fix: `TestDrainTakesADamagedPinForOneOfEveryObjectThatIsNotLive`. The script passes with and without `--control`.

**Cost.** A server that also stores a retired object waits until the pin expires, and reports that object as part of an interrupted `publish`.

# `drain` counted the receipt of a server that could not store files

Found by the fourth operations tester, a model. Beside a server whose `objects` was read-only, a drain was reported as safe, and saving stopped.

**Cause, fix and test** are those of [`doctor`'s wrong answer](doctor-passes-unwritable-objects.md): such a server now attests that it is full, up to 30 s after the fault.
The script passes with and without `--control`.

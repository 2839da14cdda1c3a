# Java's ZipInputStream refused every ZIP

**Found by** a model tester, with `jar x < survey.zip`.

**Cause.** Members were stored, with the CRC in a descriptor. Java accepts a descriptor only after deflated data.

**Fix.** Members are stored deflate blocks, whose length is still known in advance. A CRC in the header would need a first read of each file.

**Tests.** `TestReaderOfAPipeFindsTheEndOfEachMember`. The script passes.

**Cost.** 5 bytes for each 65,535, and more writes: a ZIP of 32 MiB took 44 to 47 ms on loopback, against 32 to 44.

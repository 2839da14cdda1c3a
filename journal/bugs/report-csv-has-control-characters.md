# `report --csv` sent a path's control characters to the terminal

**Found by** a model that read the code.

**Cause.** A cell was protected only against spreadsheets.

**Fix.** Every cell has Go escapes for control and bidirectional formatting characters. A tab and a line feed stay, since they command no terminal, and CSV quotes a line feed.

**Test.** A case of `TestNamesStayTextInTheUsageCSV`.

**Cost.** Only JSON has such a name exactly.

# Ordinary faults that stopped get and export

Public reports on other software suggested these faults, and a model reproduced each with a script. All four scripts now pass.

| Fault | Decision | Rejected |
|---|---|---|
| One reset before the first verified group failed a read from the only holder | A job asks that server once more, after all others. Two in a row make it the last choice | Unlimited retries, which a server that always resets would turn into load |
| `lost+found` stopped `get --delete` before any download | At the top it is no extra entry. Any other unreadable entry is kept and reported after the rest of the work | Deleting what cannot be checked for a private key |
| The partial file of a replaced version stayed, and failed `verify` | Its name starts with a hash of the final name, so a complete download finds every version's | One name for all versions: two processes would mix them. Locks: they are optional too |
| `export` needed `fchmod` | Files that a command writes need no modes, hard links or `fsync` | |

A retired file stays in the listings and exports of its past epoch, with a mark, since its hash still checks a copy that somebody has.
Plain `ls` warns on standard error, so that each line of its output stays a path.

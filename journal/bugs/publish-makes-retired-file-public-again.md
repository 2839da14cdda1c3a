# The next `publish` made a retired file public again

**Found by** a model that used the product as a new owner. After `retire --all-versions` of a file with personal data, the next ordinary `publish` of its directory added it again, and exited 0.

**Cause.** Only purged content was refused. A retired path was planned like a new one.

**Fix.** Retired bytes need `--allow-retired`, or `AllowRetired` in the library. The plan compares a file with the last version of its path, which it has proven anyway.
For other names, each batch asks one server where the archive has its hashes, beside the upload, and waits for the answer before it submits. A refusal rests on a proof.

| Rejected option | Why |
|---|---|
| Refuse any content at a retired path | The usual correction, the same file without the personal data, would need the flag too |
| Only compare with the path's last version | It misses a renamed file, a new `--as`, and a retired older version |
| `LocateContents` | It waits for several operators and polls the epoch for each 256 files, so a dead server would delay every save |

**Limits.** A server that lies can hide a retired version under another name. The bytes of a file that is refused under another name may have reached holders, which serve them to nobody. A file that differs in one byte is other content.

**Test.** `TestPublishRefusesRetiredBytesUnlessAllowed`. Two tests and the history recorder publish retired bytes on purpose, and now pass the option.

**Cost.** One more request for each 256 new files, and proofs for those whose bytes the archive has. After `retire --old-versions`, a return to such bytes needs the flag too, and so does one to a version that a replacement in format 1 has retired.

# Publishers' prefixes, their names on entries, and tags

**Problem.** With `$LAB` unset, one laboratory's `publish --as "labs/$LAB" --replace --delete` deleted 20 laboratories' paths and exited 0.
Nothing named the key afterwards: change sets are kept for 32 epochs, and an entry had no signer.

## Where the limit is enforced

| Option | Result |
|---|---|
| In the command only | Stops the accident, and not a stolen key or another client. Rejected |
| In the voters only | Right, but the refusal would follow the whole upload |
| Both, from one function (`Publisher.CheckPath`) | Chosen. Fences and tags use the same function or its ranges, and a test compares the two forms |

A prefix is a directory, and also the file of that name, since `publish` of a directory must state that no such file exists.
`labs/a` does not cover `labs/a-b`, which sorts between `labs/a` and `labs/a/`. That is why a prefix is two ranges.

## Changing a publisher

`add-publisher` names no revision: it applies once because a key is never reused. Letting it also change an existing key would let anybody replay
the first, unlimited addition. So `update-publisher` is its own kind, with the admin revision (`TestReplayedUpdateCannotWidenAPublisher`).
The command is still `publisher add`, and keeps the fields that its flags do not give: a repeated `publisher add KEY` must not lift a limit.

## Naming the publisher on an entry

| Option | Bytes for each entry | Result |
|---|---|---|
| The key | 32 for each of three events | A leaf record has about 75 bytes and its path, so every proof would grow by a third. Rejected |
| The index in the membership | 5, with the marker | Chosen. Publishers are never deleted, so an index is stable. A reader needs the membership only to print a name |
| A row in the table for each publication | 0 | One epoch can have several publishers, so the row would need the paths too. Rejected |

These sizes are computed, not measured. The marker is the two numbers 1 and 1: 1 is no valid retired epoch, which format 2 uses already, and no valid superseded epoch either.

`diff` prints its lines as before, since scripts take the rest of a line as the path. It names the publishers on standard error and in `--json`.

## Tags

A tag is a permanent row of the certified table, so it has the proofs, the import and the backup of the manifest for no further code.
A tag as an ordinary file under a reserved directory needed no format, but any publisher of that directory could replace it.
Voters do not check that the directory has a file: for a tag on a staged commit that needs the resulting tree, and a tag of an empty directory harms nobody. The command checks it.

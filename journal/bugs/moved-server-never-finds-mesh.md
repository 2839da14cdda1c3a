# A moved founder never found the mesh

Found by the operations tester, a model (`operations/moved-server-never-finds-mesh`).

**Symptom.** A founder that was moved to another address with its key and the archive file of `init`, as the manual said, stayed in `catching_up`. `/readyz` advised a restore or another `init`.

**Cause.** Those two files name no other server, and the peers dial the old address.

**Fix.** The procedure was wrong, and no program can find peers from those files. The manual says to copy `anchor`, which has their addresses, and `/readyz` first advises a current archive file.
**Rejected.** Addresses in the key file or the archive file, which the server may not write.

**Why no fix exists.** A first message needs one side to know an address of the other. Both files were written before any peer existed, so they name only the old address. The peers' state was written before the move,
so it lacks the new one. Only a third party could join them: a DNS name that the operator updates, a rendezvous service, which the mesh does not have, or a scan of addresses. The founder cannot start alone instead,
since it would certify a second epoch 1.

**Result.** The script still shows the hang, since it follows the old procedure. With `anchor` copied too, the server was verified in 2 of 2 runs.
`publish` still failed there, because the script's client has an archive file with only the old URL. No Go test covers the move itself.

No fix can exist for `TestKnownIssueMovedFounderFindsNoPeer`: neither side has an address of the other, and a founder without data or anchor must not certify.

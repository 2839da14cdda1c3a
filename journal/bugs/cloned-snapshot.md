# A cloned memory snapshot can get an honest server excluded

A documented limit: two copies of one process share an incarnation, and two attestations with one incarnation and sequence are evidence. It is narrowed, and stays open.

**Change.** `stopIfCloned`: a process that receives a later attestation of its own incarnation stops signing, as a superseded one does, and
starts again with a new incarnation once the key is silent. Before, it continued above that sequence and raced the other copy.
`TestProcessStopsSigningWhenItsMemoryWasCloned` was seen to fail without it. No virtual machine was available, so no real snapshot was resumed.

**What remains.** A copy that signs an attestation or a vote before gossip reaches it. Two copies that resume together have the same timers, and always can.

| Considered | Why not |
|---|---|
| Random steps in the sequence | Only lowers the odds, by as many bits as each digest entry grows. Votes have no such field |
| A new incarnation for each signature | Nothing could then be evidence of equivocation |
| Watch for a clock step | A resumed guest sees none until its clock is corrected |
| The hypervisor's generation ID | Not every hypervisor has one, and it could not be tested here |
| Ask a peer before each signature | Two copies can both get the answer before either signs. A server without peers could not attest |

Two identical states with different inputs are exactly what equivocation is, so only a counter outside the snapshot can tell them apart.

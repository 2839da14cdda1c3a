# Cheats and accidents on real processes

## Where a cheat attaches

Problem: about 40 kinds of cheat must run with a real server's key and data, and the product may have no cheat flag.

| Option | Outcome |
|---|---|
| A separate, hand-written Byzantine server | Not built. It would repeat gossip, catch-up and storage, and be caught for its own mistakes instead of its lie |
| Hooks inside the gateway for wrong bytes | Not built. They would sit on the hot path, and change with the HTTP library |
| The released node with wrapped interfaces, and a reverse proxy before its public listener | Chosen. Each kind is a few composed behaviors. The proxy costs CPU, which the benchmark charges to the servers |

## What the tests found in the system

| Test | Failure | Fix |
|---|---|---|
| `wrong-bytes-selective` | A server that lied on every read except one by hash of at most 16 KiB was still verified after 5 minutes, 100 audit rounds | Auditors vary their public reads as readers do (7c3e35e) |
| 20 operators on one subnet | `/v1/holders` counted 10 operators for 6 honest ones and 4 of the subnet. Reading the code showed that receipts counted them separately too | Holders, auditors and receipts count prefixes (26a5ea4, 5686a8e) |
| `equivocate-inventory-incarnations` | In 4 of 5 runs the cheat was not distrusted for long. Gossip relays only the higher sequence, so only the peers that were sent the other incarnation saw two | Auditors report a duplicate when one incarnation answers for the attestations of another |
| P3, whole mesh killed and restarted | In one run, a publish started in the second before any server had caught up failed at once as unavailable. Nothing was lost | Belongs in the publisher, which asks for the newest epoch only once |

The incarnation fix relies on the cheat signing its responses under the hidden incarnation. No kind signs them under the
visible one, so that variant is untested.

## Wrong guesses

- The incarnation failure was first blamed on the fixture, which lacked a field that gossip had gained. Setting the field
  made the failure more frequent. Printing each node's latest attestation twice a second showed the real cause.
- Two tests passed in 211 s and 214 s, against 25 to 50 s for the others, and a pass hid a defect in each fixture.
  The false repairer had just restarted, so it took no repair until shards were reassigned. The receipt cheat copied its
  node's own claims, and so sometimes claimed nothing false; under the default policy it stayed verified for over 10
  minutes. The first now waits out the start period. The second claims its assigned shards, and the variant that claims
  nothing is a kind of its own.
- "The cheat is unverified" also holds for any server that has just restarted. The check now restarts an honest server
  after the cheats, waits until it is verified, and then requires two pass lifetimes without credit.

## Cheats that stayed verified

False verdicts, collusion, forged or replayed evidence, invalid challenges, withheld gossip, flooding, and a receipt for
a file that the signer never claims first left the cheat verified. The reasoning was that punishing them needs a judgment
that other servers cannot check. [misconduct.md](misconduct.md) replaces it: that judgment is an ordinary verdict. A
proposal that omits a saved file is still only refused; `omit-file` is excluded because it also attests to its false root.

## Default policy

Each promise, cheat and accident test passed once under the default policy (`go test ./test/mesh -accelerate 1`, in two
runs at c66dc07 and 6bddd26), on a 32-core machine shared with other work, at load averages of 150 to 1,100. The pause
lasted the full 10 minutes. No honest server was excluded.

| Measured in those runs, on meshes of 5 to 29 processes | Value |
|---|---|
| First evidence seen, to exclusion seen on every honest server (upper bounds, by polling) | 35 cheats: median 0.04 s, 34 under 2 s, slowest 3.3 s |
| Catching one server that dropped 1% of its files and invented proofs | 113 s |

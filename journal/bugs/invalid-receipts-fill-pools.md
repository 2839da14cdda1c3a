# Copies with invalid receipts filled the pools

**Found by** the model that wrote the screening of large changes, from the code. The consensus fixer, a model, reproduced it.

**Cause.** A proposer only screened a large publication on arrival, and its publisher does not sign the receipts. Members could fill their 8 MiB each with copies of one.

**Fix.** A pool takes only the first copy of a publication unchecked, and only if the publication is at least half of it. Any other copy is checked in full.

Seven voters in one process, in real time, with 8 saves of 1 or 5,000 files (one run each):

| Members that flood | Slowest save before | After |
|---|---|---|
| 0 | 0.51 s | 0.37 s |
| 1 | 1.78 s | 0.53 s |
| 5 | 2 of 8 timed out at 20 s | 0.71 s |

**Test,** seen to fail: `TestCopiesWithInvalidReceiptsFillNoPool`.

**Cost.** Each proposer that receives a large change which is mostly receipts checks it in full.

## Two related suspicions

- **A withheld large proposal** delays saves, but starves none. In virtual time, one faulty voter of 13 held each of its rounds for 4 s, and one of 4 for 3 to 33 s, since its
  timeouts raise the allowance. All 68 saves succeeded. It was [narrowed later](withheld-large-proposal.md).
- **A starved publisher** was not reproduced on one machine. Eight commands with 10,000 files each, against seven server processes, all succeeded after 55 to 62 s. Loopback has no distant publisher.

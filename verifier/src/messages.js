// The structures of docs/design/formats/{signing,membership,certificate,attestation,evidence}.md.
import { check } from "./check.js";
import { atKey, boolean, bytes, int64, list, optional, structure, text, tuple, uint32, uint64, uint8 } from "./schema.js";
import { nonEmptyShardSet, shardSet } from "./shards.js";

const hash = bytes(32);
const key = bytes(32);
const incarnation = bytes(16);
const signature = bytes(64);
const flag = optional(boolean);

/** @type {import("./schema.js").Schema<Uint8Array | undefined>} */
const optionalHash = (value, name) => {
  const result = optional(hash)(value, name);
  check(!result || result.some((byte) => byte !== 0), `optional ${name} is an explicit zero`);
  return result;
};

// No check here depends on the value of a policy parameter.
/** @type {(schema: import("./schema.js").Schema<unknown>) => import("./schema.js").Schema<unknown>} */
const parameters = (schema) => structure(Object.fromEntries(Array.from({ length: 27 }, (_, index) => [`parameter${index + 1}`, schema])));

const envelope = structure({ signer: key, payload: bytes(), signature });

// The fields that a genesis, and a membership of formats 1 to 3, can have.
const membership = structure({
  adminKeys: list(key),
  adminThreshold: uint64,
  adminRevision: optional(uint64),
  publishers: list(structure({ key, revoked: flag, name: optional(text), prefixes: optional(list(text)) })),
  operators: list(
    structure({
      key,
      name: text,
      prefix: text,
      capacity: uint64,
      serverQuota: uint64,
      voterKey: key,
      voterEpoch: optional(uint64),
      voterCandidates: optional(list(key)),
      revision: optional(uint64),
      removed: flag,
      needsApproval: flag,
      voteBarred: flag,
      nonVoting: flag,
      governanceRevision: optional(uint64),
      formerKeys: optional(list(key)),
    }),
  ),
  servers: list(
    structure({
      key,
      name: text,
      operatorIndex: uint32,
      state: optional(uint8),
      voteSuspended: flag,
      region: optional(text),
      linkMbit: optional(uint32),
      capacity: optional(uint64),
      doubleVoteApplied: flag,
      voteEndedEpoch: optional(uint64),
      aggregationKey: optional(bytes()),
    }),
  ),
  purges: optional(list(structure({ id: hash, epoch: uint64 }))),
  format: optional(uint8),
  regions: optional(list(text)),
  address: optional(text),
  policySettings: optional(parameters((value, name) => (value === undefined ? undefined : int64(value, name)))),
  cancelledLastValidEpoch: optional(uint64),
  voterChangeCount: atKey(16, optional(uint64)),
  firstCountedEpoch: optional(uint64),
});

export const genesis = structure({ version: uint64, name: text, policy: parameters(uint64), members: membership });

export const header = structure({
  epoch: uint64,
  parentHash: hash,
  manifestRoot: hash,
  membershipRoot: hash,
  voterSetHash: hash,
  nextVoterSetHash: hash,
  changeSetHash: hash,
  time: int64,
  fileCount: uint64,
  byteCount: uint64,
  ancestorCount: optional(uint64),
  ancestorRoot: optionalHash,
  authorityHash: optionalHash,
  recordHash: optionalHash,
  tableRoot: atKey(18, optionalHash),
  stagedCount: optional(uint64),
});

export const vote = structure({ type: uint8, incarnation, epoch: uint64, round: uint64, headerHash: hash });

export const certificate = structure({
  header,
  commits: structure({
    round: uint64,
    signatures: list(tuple({ voterIndex: uint32, incarnation, signature })),
    aggregate: optional(structure({ signers: bytes(), sum: bytes(192) })),
  }),
});

export const authority = structure({ adminKeys: list(key), adminThreshold: uint64, voters: list(key), operatorKeys: list(key) });

export const recovery = structure({
  record: structure({ generation: uint64, baseHash: hash, superseded: optional(list(hash)), removedServers: optional(list(key)), usesOperatorKeys: flag }),
  base: certificate,
  authorities: optional(list(authority)),
  baseMembers: optional(membership),
  endorsements: list(structure({ signer: key, signature })),
});

export const chain = structure({
  transitions: optional(list(structure({ certificate, voters: list(key), recovery: optional(recovery), aggregationKeys: optional(list(bytes())) }))),
  latest: certificate,
  ancestry: optional(structure({ headerHash: hash, path: list(hash) })),
});

const verdict = tuple({
  server: uint32,
  outcome: uint8,
  age: uint32,
  epoch: uint64,
  claim: bytes(16),
  samples: list(tuple({ id: hash, chunkIndex: int64 })),
});

const repair = structure({
  shard: uint32,
  startTime: optional(int64),
  storedCount: optional(uint32),
  totalCount: optional(uint32),
  remainingBytes: optional(uint64),
  cursor: optional(uint64),
  epoch: optional(uint64),
});

export const attestation = structure({
  incarnation,
  sequence: uint64,
  time: int64,
  epoch: uint64,
  headerHash: hash,
  manifestRoot: hash,
  publicURL: text,
  peerAddress: text,
  inventory: structure({
    epoch: uint64,
    shards: shardSet,
    missing: optional(list(hash)),
    incomplete: optional(nonEmptyShardSet),
    gaps: optional(list(tuple({ firstShard: uint32, firstEpoch: uint64, lastEpoch: uint64 }))),
    retained: optional(bytes()),
    pageRoot: optionalHash,
  }),
  verdicts: optional(list(verdict)),
  repairs: optional(list(repair)),
  full: flag,
  draining: flag,
  scrubbing: flag,
  duplicate: optional(structure({ incarnation, sequence: uint64, firstSequence: uint64 })),
  shardFlags: optional(structure({ linked: shardSet, oversized: shardSet, adoptedTree: flag })),
  flagExpiries: optional(list(tuple({ server: uint32, time: uint64 }))),
  measurements: optional(list(tuple({ server: uint32, roundTrip: uint32, maxRate: uint32 }))),
  ledgerStalled: flag,
  budget: optional(structure({ capped: flag, remainingBytes: optional(uint64) })),
});

export const answer = structure({
  id: hash,
  chunkIndex: int64,
  status: uint8,
  size: optional(int64),
  proof: optional(structure({ chunk: bytes(), path: list(hash) })),
});

export const response = structure({ challengeHash: hash, incarnation, epoch: uint64, time: int64, answers: list(answer) });

export const evidence = structure({
  version: uint64,
  archiveID: hash,
  kind: uint8,
  response: optional(envelope),
  votes: optional(list(envelope)),
  attestations: optional(list(envelope)),
  header: optional(header),
});

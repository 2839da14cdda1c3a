// Headers and their commits: docs/design/formats/certificate.md.
import { equalBytes } from "@noble/curves/utils.js";
import { encode } from "cborg";
import { listSigners, verifyAggregate } from "./aggregate.js";
import { check } from "./check.js";
import { hashInDomain, verifySignature, ZERO_HASH } from "./signing.js";

/** @import * as messages from "./messages.js" */

/**
 * @typedef {ReturnType<typeof messages.header>} Header
 * @typedef {ReturnType<typeof messages.certificate>} Certificate
 * @typedef {{voters: Uint8Array[], aggregationKeys?: Uint8Array[]}} VoterKeys
 * @typedef {VoterKeys & {header: Header}} Checkpoint
 */

export const EPOCHS_PER_GENERATION = 10n ** 12n;
const VOTE_COMMIT = 3;

/** @type {(keys: VoterKeys) => Uint8Array} */
export const hashVoters = ({ voters, aggregationKeys }) =>
  aggregationKeys ? hashInDomain("voter-set/2", encode(buildStructure(voters, aggregationKeys))) : hashInDomain("voter-set/1", encode(voters));

/** @type {(header: Header) => Uint8Array} */
export const hashHeader = (header) => hashInDomain("header/1", header.encoding);

/** @type {(...fields: unknown[]) => Map<number, unknown>} */
export const buildStructure = (...fields) => new Map(fields.map((field, index) => [index + 1, field]));

/** @type {(voterCount: number) => number} */
export const computeQuorum = (voterCount) => Math.floor((2 * voterCount) / 3) + 1;

/** @type {(header: Header) => boolean} */
export const changesVoters = (header) => !equalBytes(header.voterSetHash, header.nextVoterSetHash);

/** @type {(archiveID: Uint8Array, keys: VoterKeys, certificate: Certificate) => void} */
export function verifyCommits(archiveID, keys, { header, commits }) {
  const [name, { voters, aggregationKeys }] = [`epoch ${header.epoch}`, keys];
  check(equalBytes(header.voterSetHash, hashVoters(keys)), `${name} is signed by an unknown voter set`);
  const aggregated = commits.aggregate ? listSigners(commits.aggregate.signers, voters.length) : [];
  const [signerCount, quorum] = [commits.signatures.length + aggregated.length, computeQuorum(voters.length)];
  check(signerCount >= quorum, `${name} has ${signerCount} signatures, and the quorum is ${quorum}`);
  /** @type {(incarnation: Uint8Array) => Uint8Array} */
  const encodeVote = (incarnation) => encode(buildStructure(VOTE_COMMIT, incarnation, header.epoch, commits.round, hashHeader(header)));
  let previousIndex = -1n;
  for (const { voterIndex, incarnation, signature } of commits.signatures) {
    check(voterIndex > previousIndex && voterIndex < voters.length, `${name}: voterIndex=${voterIndex} is out of order or range`);
    check(!aggregated.includes(Number(voterIndex)), `${name}: voterIndex=${voterIndex} is also in the aggregate`);
    previousIndex = voterIndex;
    verifySignature("vote/1", archiveID, { signer: voters[Number(voterIndex)], payload: encodeVote(incarnation), signature });
  }
  if (commits.aggregate) {
    const signerKeys = aggregated.map((index) => (index < voters.length ? aggregationKeys?.[index] : undefined));
    verifyAggregate("vote/1", archiveID, { keys: signerKeys, payload: encodeVote(new Uint8Array(16)), sum: commits.aggregate.sum });
  }
}

/**
 * Checks a step without a recovery.
 * @type {(archiveID: Uint8Array, current: Checkpoint, certificate: Certificate, nextVoters: VoterKeys) => void}
 */
export function verifyStep(archiveID, current, certificate, nextVoters) {
  const [known, { header }] = [current.header, certificate];
  const [name, distance] = [`epoch ${header.epoch}`, header.epoch - known.epoch];
  verifyCommits(archiveID, current, certificate);
  check(equalBytes(header.nextVoterSetHash, hashVoters(nextVoters)), `${name} names another next voter set`);
  check(
    header.epoch / EPOCHS_PER_GENERATION === known.epoch / EPOCHS_PER_GENERATION && equalBytes(header.recordHash ?? ZERO_HASH, known.recordHash ?? ZERO_HASH),
    `${name} is of another recovery`,
  );
  check(distance > 1n || equalBytes(header.parentHash, hashHeader(known)), `${name} has another parent`);
  check(!known.authorityHash || known.epoch === 0n || header.ancestorCount === (known.ancestorCount ?? 0n) + distance, `${name} has a wrong ancestor count`);
}

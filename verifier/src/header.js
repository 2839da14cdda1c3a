// Headers and their commits: docs/design/formats/certificate.md.
import { equalBytes } from "@noble/curves/utils.js";
import { encode } from "cborg";
import { check } from "./check.js";
import { hashInDomain, verifySignature, ZERO_HASH } from "./signing.js";

/** @import * as messages from "./messages.js" */

/**
 * @typedef {ReturnType<typeof messages.header>} Header
 * @typedef {ReturnType<typeof messages.certificate>} Certificate
 * @typedef {{header: Header, voters: Uint8Array[]}} Checkpoint
 */

export const EPOCHS_PER_GENERATION = 10n ** 12n;
const VOTE_COMMIT = 3;

/** @type {(voters: Uint8Array[]) => Uint8Array} */
export const hashVoters = (voters) => hashInDomain("voter-set/1", encode(voters));

/** @type {(header: Header) => Uint8Array} */
export const hashHeader = (header) => hashInDomain("header/1", header.encoding);

/** @type {(...fields: unknown[]) => Map<number, unknown>} */
export const buildStructure = (...fields) => new Map(fields.map((field, index) => [index + 1, field]));

/** @type {(voterCount: number) => number} */
export const computeQuorum = (voterCount) => Math.floor((2 * voterCount) / 3) + 1;

/** @type {(header: Header) => boolean} */
export const changesVoters = (header) => !equalBytes(header.voterSetHash, header.nextVoterSetHash);

/** @type {(archiveID: Uint8Array, voters: Uint8Array[], certificate: Certificate) => void} */
export function verifyCommits(archiveID, voters, { header, commits }) {
  const name = `epoch ${header.epoch}`;
  check(equalBytes(header.voterSetHash, hashVoters(voters)), `${name} is signed by an unknown voter set`);
  const quorum = computeQuorum(voters.length);
  check(commits.signatures.length >= quorum, `${name} has ${commits.signatures.length} signatures, and the quorum is ${quorum}`);
  let previousIndex = -1n;
  for (const { voterIndex, incarnation, signature } of commits.signatures) {
    check(voterIndex > previousIndex && voterIndex < voters.length, `${name}: voterIndex=${voterIndex} is out of order or range`);
    previousIndex = voterIndex;
    const payload = encode(buildStructure(VOTE_COMMIT, incarnation, header.epoch, commits.round, hashHeader(header)));
    verifySignature("vote/1", archiveID, { signer: voters[Number(voterIndex)], payload, signature });
  }
}

/**
 * Checks a step without a recovery.
 * @type {(archiveID: Uint8Array, current: Checkpoint, certificate: Certificate, nextVoters: Uint8Array[]) => void}
 */
export function verifyStep(archiveID, { header: known, voters }, certificate, nextVoters) {
  const { header } = certificate;
  const [name, distance] = [`epoch ${header.epoch}`, header.epoch - known.epoch];
  verifyCommits(archiveID, voters, certificate);
  check(equalBytes(header.nextVoterSetHash, hashVoters(nextVoters)), `${name} names another next voter set`);
  check(
    header.epoch / EPOCHS_PER_GENERATION === known.epoch / EPOCHS_PER_GENERATION && equalBytes(header.recordHash ?? ZERO_HASH, known.recordHash ?? ZERO_HASH),
    `${name} is of another recovery`,
  );
  check(distance > 1n || equalBytes(header.parentHash, hashHeader(known)), `${name} has another parent`);
  check(!known.authorityHash || known.epoch === 0n || header.ancestorCount === (known.ancestorCount ?? 0n) + distance, `${name} has a wrong ancestor count`);
}

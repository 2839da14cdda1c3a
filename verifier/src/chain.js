// Epoch certificates and chains: docs/design/formats/certificate.md.
import { equalBytes } from "@noble/curves/utils.js";
import { encode } from "cborg";
import { check } from "./check.js";
import * as messages from "./messages.js";
import { hashInDomain, verifySignature, ZERO_HASH } from "./signing.js";

/**
 * @typedef {ReturnType<typeof messages.header>} Header
 * @typedef {ReturnType<typeof messages.certificate>} Certificate
 * @typedef {{header: Header, voters: Uint8Array[]}} Checkpoint
 */

const VOTE_COMMIT = 3;

/** @type {(voters: Uint8Array[]) => Uint8Array} */
const hashVoters = (voters) => hashInDomain("voter-set/1", encode(voters));

/** @type {(header: Header) => Uint8Array} */
const hashHeader = (header) => hashInDomain("header/1", header.encoding);

/** @type {(...fields: unknown[]) => Map<number, unknown>} */
const buildStructure = (...fields) => new Map(fields.map((field, index) => [index + 1, field]));

/** @type {(archiveID: Uint8Array, genesis: ReturnType<typeof messages.genesis>) => Checkpoint} */
function buildGenesisCheckpoint(archiveID, { members }) {
  const voters = members.operators.map((operator) => operator.voterKey).filter((key) => !equalBytes(key, ZERO_HASH));
  const membershipRoot = hashInDomain("membership/1", members.encoding);
  const fields = buildStructure(0, archiveID, ZERO_HASH, membershipRoot, hashVoters(voters), hashVoters(voters), ZERO_HASH, 0, 0, 0);
  return { header: messages.header(fields, "header"), voters };
}

/** @type {(archiveID: Uint8Array, current: Checkpoint, certificate: Certificate, nextVoters: Uint8Array[]) => Checkpoint} */
function advanceCheckpoint(archiveID, current, { header, commits }, nextVoters) {
  const name = `epoch ${header.epoch}`;
  check(equalBytes(header.voterSetHash, hashVoters(current.voters)), `${name} is signed by an unknown voter set`);
  const quorum = Math.floor((2 * current.voters.length) / 3) + 1;
  check(commits.signatures.length >= quorum, `${name} has ${commits.signatures.length} signatures, and the quorum is ${quorum}`);
  let previousIndex = -1n;
  for (const { voterIndex, incarnation, signature } of commits.signatures) {
    check(voterIndex > previousIndex && voterIndex < current.voters.length, `${name}: voterIndex=${voterIndex} is out of order or range`);
    previousIndex = voterIndex;
    const payload = encode(buildStructure(VOTE_COMMIT, incarnation, header.epoch, commits.round, hashHeader(header)));
    verifySignature("vote/1", archiveID, { signer: current.voters[Number(voterIndex)], payload, signature });
  }
  check(equalBytes(header.nextVoterSetHash, hashVoters(nextVoters)), `${name} names another next voter set`);
  if (header.epoch === current.header.epoch + 1n) {
    check(equalBytes(header.parentHash, hashHeader(current.header)), `${name} has another parent`);
  }
  return { header, voters: nextVoters };
}

/**
 * Returns the latest header of a chain that starts at genesis, or throws an InvalidError.
 * @type {(archiveID: Uint8Array, genesis: ReturnType<typeof messages.genesis>, chain: ReturnType<typeof messages.chain>) => Header}
 */
export function verifyChain(archiveID, genesis, { transitions = [], latest }) {
  let current = buildGenesisCheckpoint(archiveID, genesis);
  const { header } = latest;
  for (const { certificate, voters } of transitions) {
    const { epoch } = certificate.header;
    if (epoch > current.header.epoch && epoch < header.epoch) current = advanceCheckpoint(archiveID, current, certificate, voters);
  }
  if (header.epoch <= current.header.epoch) {
    check(equalBytes(header.encoding, current.header.encoding), `epoch ${header.epoch} differs from the trusted header`);
    return header;
  }
  const nextVoters = equalBytes(header.voterSetHash, header.nextVoterSetHash)
    ? current.voters
    : transitions.find(({ certificate }) => certificate.header.epoch === header.epoch)?.voters;
  check(nextVoters, `epoch ${header.epoch} changes the voter set, and the chain lacks its transition`);
  return advanceCheckpoint(archiveID, current, latest, nextVoters).header;
}

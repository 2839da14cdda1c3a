// Recoveries: docs/design/formats/certificate.md, "Recovery".
import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { encode } from "cborg";
import { check } from "./check.js";
import { buildStructure, changesVoters, computeQuorum, EPOCHS_PER_GENERATION, hashHeader, hashVoters, verifyCommits, verifyStep } from "./header.js";
import * as messages from "./messages.js";
import { hashInDomain, verifySignature, ZERO_HASH } from "./signing.js";

/** @import { Certificate, Checkpoint, Header, VoterKeys } from "./header.js" */

/**
 * @typedef {ReturnType<typeof messages.recovery>} Recovery
 * @typedef {ReturnType<typeof messages.authority>} Authority
 */

const MAX_GENERATION = 9000n;
const MAX_RECOVERY_SIZE = 2 * 2 ** 20;

/** @type {(members: NonNullable<Recovery["baseMembers"]>) => Authority} */
export function buildAuthority({ adminKeys, adminThreshold, operators }) {
  const voting = operators.filter((operator) => !equalBytes(operator.voterKey, ZERO_HASH));
  const fields = buildStructure(adminKeys, adminThreshold, voting.map(({ voterKey }) => voterKey), voting.map(({ key }) => key));
  return messages.authority(fields, "authority");
}

/** @type {(authority: Authority) => Uint8Array} */
export const hashAuthority = (authority) => hashInDomain("recovery-authority/1", authority.encoding);

/** @type {(certificate: Certificate) => boolean} */
const hasCommits = ({ commits }) => commits.round !== 0n || commits.signatures.length > 0 || commits.aggregate !== undefined;

/** @type {(archiveID: Uint8Array, first: Header, recovery: Recovery) => void} */
function checkAuthorized(archiveID, first, { base, authorities = [], baseMembers, endorsements }) {
  const authority =
    baseMembers && equalBytes(hashInDomain("membership/1", baseMembers.encoding), base.header.membershipRoot)
      ? buildAuthority(baseMembers)
      : authorities.find((candidate) => equalBytes(hashAuthority(candidate), base.header.authorityHash ?? ZERO_HASH));
  check(authority, `the recovery does not name the admins and voters of epoch ${base.header.epoch}`);
  const keys = new Set([...authority.adminKeys, ...authority.voters, ...authority.operatorKeys].map((key) => bytesToHex(key)));
  const [payload, signers] = [encode(buildStructure(hashHeader(first))), new Set()];
  for (const { signer, signature } of endorsements) {
    if (!keys.has(bytesToHex(signer)) || signers.has(bytesToHex(signer))) continue;
    verifySignature("recovery/1", archiveID, { signer, payload, signature });
    signers.add(bytesToHex(signer));
  }
  /** @type {(key: Uint8Array | undefined) => boolean} */
  const hasSigned = (key) => key !== undefined && signers.has(bytesToHex(key));
  check(authority.adminKeys.filter(hasSigned).length >= authority.adminThreshold, "the recovery lacks the admins' signatures");
  const signedCount = authority.voters.filter((voter, index) => hasSigned(voter) || hasSigned(authority.operatorKeys[index])).length;
  check(signedCount >= computeQuorum(authority.voters.length), `the recovery is signed for ${signedCount} of ${authority.voters.length} voters`);
}

/** @type {(certificate: Certificate, nextVoters: VoterKeys, recovery: Recovery) => void} */
function checkFirstHeader(certificate, nextVoters, { record, base: { header: base }, encoding }) {
  const { header } = certificate;
  const requirements = {
    "at most 2 MiB": encoding.length <= MAX_RECOVERY_SIZE,
    "a later generation than its base": record.generation > base.epoch / EPOCHS_PER_GENERATION && record.generation <= MAX_GENERATION,
    "the first epoch of its generation": header.epoch === record.generation * EPOCHS_PER_GENERATION,
    "the record that its header names": equalBytes(header.recordHash ?? ZERO_HASH, hashInDomain("recovery-record/1", record.encoding)),
    "its base as the parent": equalBytes(record.baseHash, hashHeader(base)) && equalBytes(header.parentHash, record.baseHash),
    "a record that supersedes that of its base": !base.recordHash || record.superseded?.some((hash) => equalBytes(hash, base.recordHash ?? ZERO_HASH)),
    "the manifest of its base": equalBytes(header.manifestRoot, base.manifestRoot),
    "one more ancestor than its base, and an authority": header.ancestorCount === (base.ancestorCount ?? 0n) + 1n && header.authorityHash,
    "no signing voter set and no commits": equalBytes(header.voterSetHash, ZERO_HASH) && !hasCommits(certificate),
    "the next voters that its header names": equalBytes(header.nextVoterSetHash, hashVoters(nextVoters)),
  };
  for (const [requirement, isMet] of Object.entries(requirements)) check(isMet, `the recovery in epoch ${header.epoch} must have ${requirement}`);
}

/**
 * Checks a step with a recovery.
 * @type {(archiveID: Uint8Array, current: Checkpoint, certificate: Certificate, nextVoters: VoterKeys, recovery: Recovery) => void}
 */
export function verifyRecovery(archiveID, current, certificate, nextVoters, recovery) {
  checkFirstHeader(certificate, nextVoters, recovery);
  const { base } = recovery;
  const isProvenByChain = base.header.epoch === 0n || changesVoters(base.header);
  if (!isProvenByChain && base.header.epoch > current.header.epoch) {
    verifyStep(archiveID, current, base, current);
  } else {
    check(equalBytes(base.header.encoding, current.header.encoding), `the recovery continues from epoch ${base.header.epoch}, which the chain lacks`);
    if (isProvenByChain) check(!hasCommits(base), "the base of the recovery must have no commits");
    else verifyCommits(archiveID, current, base);
  }
  checkAuthorized(archiveID, certificate.header, recovery);
}

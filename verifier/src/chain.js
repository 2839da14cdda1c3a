// Chains: docs/design/formats/certificate.md.
import { equalBytes } from "@noble/curves/utils.js";
import { check } from "./check.js";
import { buildStructure, changesVoters, hashVoters, verifyStep } from "./header.js";
import * as messages from "./messages.js";
import { buildAuthority, hashAuthority, verifyRecovery } from "./recovery.js";
import { hashInDomain, ZERO_HASH } from "./signing.js";

/** @import { Certificate, Checkpoint, Header, VoterKeys } from "./header.js" */

/** @typedef {VoterKeys & {certificate: Certificate, recovery?: ReturnType<typeof messages.recovery>}} Transition */

const AUTHORITY_HASH_KEY = 13;

/** @type {(archiveID: Uint8Array, genesis: ReturnType<typeof messages.genesis>) => Checkpoint} */
function buildGenesisCheckpoint(archiveID, { members }) {
  const authority = buildAuthority(members);
  const { voters } = authority;
  const aggregationKeys = voters.map((voter) => members.servers.findLast(({ key }) => equalBytes(key, voter))?.aggregationKey ?? new Uint8Array());
  const keys = { voters, aggregationKeys: aggregationKeys.some((key) => key.length > 0) ? aggregationKeys : undefined };
  const membershipRoot = hashInDomain("membership/1", members.encoding);
  const fields = buildStructure(0, archiveID, ZERO_HASH, membershipRoot, hashVoters(keys), hashVoters(keys), ZERO_HASH, 0, 0, 0);
  if ((members.format ?? 1n) >= 4n) fields.set(AUTHORITY_HASH_KEY, hashAuthority(authority));
  return { header: messages.header(fields, "header"), ...keys };
}

/** @type {(archiveID: Uint8Array, current: Checkpoint, transition: Transition) => Checkpoint} */
function advanceCheckpoint(archiveID, current, { certificate, voters, aggregationKeys, recovery }) {
  const keys = { voters, aggregationKeys };
  if (recovery) verifyRecovery(archiveID, current, certificate, keys, recovery);
  else verifyStep(archiveID, current, certificate, keys);
  return { header: certificate.header, ...keys };
}

/**
 * Returns the latest header of a chain that starts at genesis, or throws an InvalidError. Descent from the genesis needs no ancestry proof.
 * @type {(archiveID: Uint8Array, genesis: ReturnType<typeof messages.genesis>, chain: ReturnType<typeof messages.chain>) => Header}
 */
export function verifyChain(archiveID, genesis, { transitions = [], latest }) {
  let current = buildGenesisCheckpoint(archiveID, genesis);
  const { header } = latest;
  for (const transition of transitions) {
    const { epoch } = transition.certificate.header;
    if (epoch > current.header.epoch && epoch < header.epoch) current = advanceCheckpoint(archiveID, current, transition);
  }
  if (header.epoch <= current.header.epoch) {
    check(equalBytes(header.encoding, current.header.encoding), `epoch ${header.epoch} differs from the trusted header`);
    return header;
  }
  const last = changesVoters(header) ? transitions.findLast(({ certificate }) => certificate.header.epoch === header.epoch) : current;
  check(last, `epoch ${header.epoch} changes the voter set, and the chain lacks its transition`);
  return advanceCheckpoint(archiveID, current, { ...last, certificate: latest }).header;
}

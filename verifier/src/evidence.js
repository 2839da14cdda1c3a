// The four kinds of evidence: docs/design/formats/evidence.md.
import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { check } from "./check.js";
import { isValidChunkProof } from "./chunk.js";
import * as messages from "./messages.js";
import { decodeCanonical } from "./schema.js";
import { hashInDomain, parseBase64, parseFile, parseHash, verifySignature } from "./signing.js";

/** @typedef {ReturnType<typeof messages.evidence>} Evidence */

export const MAX_EVIDENCE_SIZE = 459_776;
const STATUS_PROVEN = 1n;

/** @type {(payloads: Uint8Array[]) => void} */
function checkInvalidProof([payload]) {
  const { answers } = decodeCanonical(messages.response, payload, "response");
  const hasFailure = answers.some(
    ({ id, chunkIndex, status, size = 0n, proof }) => status === STATUS_PROVEN && !(proof && isValidChunkProof(id, size, chunkIndex, proof)),
  );
  check(hasFailure, "every proof in the response is valid");
}

/** @type {(payloads: Uint8Array[]) => void} */
function checkDoubleVote(payloads) {
  const [first, second] = payloads.map((payload) => decodeCanonical(messages.vote, payload, "vote"));
  check(equalBytes(first.incarnation, second.incarnation), "the votes have different incarnations");
  check(first.type === second.type && first.epoch === second.epoch && first.round === second.round, "the votes differ in type, epoch or round");
  check(first.type >= 1n && first.type <= 3n, `vote type=${first.type} is not 1, 2 or 3`);
  check(!equalBytes(first.headerHash, second.headerHash), "the votes have the same header hash");
}

/** @type {(payloads: Uint8Array[]) => void} */
function checkDoubleAttestation(payloads) {
  const [first, second] = payloads.map((payload) => decodeCanonical(messages.attestation, payload, "attestation"));
  check(equalBytes(first.incarnation, second.incarnation), "the attestations have different incarnations");
  check(first.sequence === second.sequence, "the attestations have different sequences");
  check(!equalBytes(payloads[0], payloads[1]), "the attestations are identical");
}

/** @type {(payloads: Uint8Array[], evidence: Evidence) => void} */
function checkWrongRoot([payload], { header }) {
  const attestation = decodeCanonical(messages.attestation, payload, "attestation");
  check(header && equalBytes(attestation.headerHash, hashInDomain("header/1", header.encoding)), "the attestation names another header");
  check(!equalBytes(attestation.manifestRoot, header.manifestRoot), "the attestation has the manifest root of its header");
}

// fieldCounts is the number of responses, votes, attestations and headers.
const KINDS = [
  { name: "invalid-proof", fieldCounts: "1,0,0,0", messageType: "response/1", maxPayloadSize: 98_176, checkCondition: checkInvalidProof },
  { name: "double-vote", fieldCounts: "0,2,0,0", messageType: "vote/1", maxPayloadSize: 128, checkCondition: checkDoubleVote },
  { name: "double-attestation", fieldCounts: "0,0,2,0", messageType: "attestation/1", maxPayloadSize: 114_688, checkCondition: checkDoubleAttestation },
  { name: "wrong-root", fieldCounts: "0,0,1,1", messageType: "attestation/1", maxPayloadSize: 114_688, checkCondition: checkWrongRoot },
];

/**
 * Returns the finding of an evidence file in the archive archiveID, or throws an InvalidError.
 * @type {(data: Uint8Array, archiveID: Uint8Array) => {kind: string, server: string}}
 */
export function verifyEvidence(data, archiveID) {
  const file = parseFile(data, "mirrormesh-evidence/1", MAX_EVIDENCE_SIZE);
  const evidence = decodeCanonical(messages.evidence, parseBase64(file.evidence, "evidence"), "evidence");
  check(evidence.version === 1n, `version=${evidence.version}, expected 1`);
  check(equalBytes(evidence.archiveID, archiveID), `the evidence is for the archive ${bytesToHex(evidence.archiveID)}`);
  const kind = KINDS[Number(evidence.kind) - 1];
  check(kind, `kind=${evidence.kind} is not 1 to ${KINDS.length}`);

  const { response, votes = [], attestations = [], header } = evidence;
  const fieldCounts = [response ? 1 : 0, votes.length, attestations.length, header ? 1 : 0].join();
  check(fieldCounts === kind.fieldCounts, `${kind.name} has the field counts ${fieldCounts}, expected ${kind.fieldCounts}`);
  const envelopes = response ? [response] : [...votes, ...attestations];
  const accused = envelopes[0].signer;
  for (const envelope of envelopes) {
    check(equalBytes(envelope.signer, accused), "the statements have different signers");
    check(envelope.payload.length <= kind.maxPayloadSize, `a payload exceeds ${kind.maxPayloadSize} bytes`);
    verifySignature(kind.messageType, archiveID, envelope);
  }
  const payloads = envelopes.map((envelope) => envelope.payload);
  kind.checkCondition(payloads, evidence);

  check(equalBytes(parseHash(file.archive_id, "archive_id"), archiveID), "the member archive_id differs from the content");
  check(equalBytes(parseHash(file.server, "server"), accused), "the member server differs from the content");
  check(file.kind === kind.name, "the member kind differs from the content");
  return { kind: kind.name, server: bytesToHex(accused) };
}

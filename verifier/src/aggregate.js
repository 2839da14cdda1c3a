// Aggregate signatures: docs/design/formats/signing.md.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { check, InvalidError } from "./check.js";
import { buildSignedBytes } from "./signing.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const KEY_SIZE = 96;
// These bits of the first byte mark a compressed point, or the point at infinity.
const FLAG_MASK = 0xe0;

/**
 * Returns the indexes of the set bits of signers, in ascending order.
 * @type {(signers: Uint8Array, voterCount: number) => number[]}
 */
export function listSigners(signers, voterCount) {
  check(signers.length > 0 && signers.length <= Math.ceil(voterCount / 8) && signers.at(-1) !== 0, "the signers of an aggregate are empty, padded or too many");
  return Array.from({ length: 8 * signers.length }, (_, index) => index).filter((index) => (signers[index >> 3] >> (index & 7)) & 1);
}

/**
 * Throws unless sum is the signature of payload by all of keys.
 * @type {(messageType: string, archiveID: Uint8Array, signed: {keys: (Uint8Array | undefined)[], payload: Uint8Array, sum: Uint8Array}) => void}
 */
export function verifyAggregate(messageType, archiveID, { keys, payload, sum }) {
  const { G1, G2, longSignatures } = bls12_381;
  const presentKeys = keys.map((key) => {
    check(key?.length === KEY_SIZE, `a signer of ${messageType} has no aggregation key`);
    return key;
  });
  check([...presentKeys, sum].every((point) => (point[0] & FLAG_MASK) === 0), `a point of ${messageType} is compressed or infinite`);
  let isValid;
  try {
    const keySum = presentKeys.map((key) => G1.Point.fromBytes(key)).reduce((total, key) => total.add(key));
    const message = longSignatures.hash(buildSignedBytes(messageType, archiveID, payload), CIPHERSUITE);
    isValid = !keySum.is0() && longSignatures.verify(G2.Point.fromBytes(sum), message, keySum);
  } catch (error) {
    throw new InvalidError(`an aggregate of ${messageType} has an invalid point`, { cause: error });
  }
  check(isValid, `invalid aggregate of ${messageType}`);
}

// Hashes, signatures and their text forms: docs/design/formats/signing.md.
import { ed25519 } from "@noble/curves/ed25519.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { check, InvalidError } from "./check.js";

export const ZERO_HASH = new Uint8Array(32);

/** @type {(domain: string) => Uint8Array} */
const encodeDomain = (domain) => utf8ToBytes(`mirrormesh/${domain}\0`);

/** @type {(domain: string, data: Uint8Array) => Uint8Array} */
export const hashInDomain = (domain, data) => blake3(concatBytes(encodeDomain(domain), data));

/** @type {(messageType: string, archiveID: Uint8Array, payload: Uint8Array) => Uint8Array} */
export const buildSignedBytes = (messageType, archiveID, payload) => concatBytes(encodeDomain(messageType), archiveID, payload);

/**
 * Throws unless the signature is valid by ZIP 215 and the signer's key is not of small order.
 * @type {(messageType: string, archiveID: Uint8Array, envelope: {signer: Uint8Array, payload: Uint8Array, signature: Uint8Array}) => void}
 */
export function verifySignature(messageType, archiveID, { signer, payload, signature }) {
  const message = buildSignedBytes(messageType, archiveID, payload);
  check(ed25519.verify(signature, message, signer, { zip215: true }), `invalid signature of ${messageType}`);
  check(!ed25519.Point.fromBytes(signer, true).isSmallOrder(), `the signer of ${messageType} has a key of small order`);
}

/** @type {(value: unknown, name: string) => Uint8Array} */
export function parseHash(value, name) {
  check(typeof value === "string" && /^[0-9a-f]{64}$/i.test(value), `${name} is not 64 hexadecimal digits`);
  return hexToBytes(value);
}

/** @type {(value: unknown, name: string) => Uint8Array} */
export function parseBase64(value, name) {
  try {
    return base64.decode(/** @type {string} */ (value));
  } catch (error) {
    throw new InvalidError(`${name} is not padded base64`, { cause: error });
  }
}

/**
 * Counts the colons outside the strings of valid JSON.
 * @type {(text: string) => number}
 */
const countMembers = (text) => text.replace(/\\./g, "").replace(/"[^"]*"|[^:"]+/g, "").length;

/**
 * Parses a JSON file that declares format. TextDecoder drops a byte order mark.
 * @type {(data: Uint8Array, format: string, maxSize: number) => Record<string, unknown>}
 */
export function parseFile(data, format, maxSize) {
  check(data.length <= maxSize, `the file has ${data.length} bytes, and the limit is ${maxSize}`);
  let text, file;
  try {
    text = new TextDecoder("utf-8", { fatal: true }).decode(data);
    file = JSON.parse(text);
  } catch (error) {
    throw new InvalidError(`parse JSON: ${/** @type {Error} */ (error).message}`, { cause: error });
  }
  // JSON.parse keeps only the last of the members that share a name.
  check(countMembers(text) === countMembers(JSON.stringify(file)), "an object has a duplicate member");
  check(file?.format === format, `format=${JSON.stringify(file?.format)}, expected ${format}`);
  return file;
}

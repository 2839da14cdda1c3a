// The binary encoding of manifest pages: docs/design/formats/manifest.md, "Pages".
import { Buffer } from "node:buffer";
import { check } from "./check.js";

/**
 * @typedef {{path: Uint8Array, addedEpoch: bigint}} Key
 * @typedef {{fileCount: bigint, byteCount: bigint, firstEpoch: bigint, lastEpoch: bigint}} Summary
 * @typedef {{id: Uint8Array, sha256: Uint8Array, size: bigint, supersededEpoch: bigint, retiredEpoch: bigint}} Entry
 * @typedef {Key & Summary & {entry?: Entry, childHash?: Uint8Array}} PageRecord
 * @typedef {{level: number, records: PageRecord[]}} Page
 */

const MAX_PAGE_SIZE = 32_768;
const EXTENSION_MARKER = 1n;

/** Reads the bytes, LEB128 numbers and strings of a binary encoding. */
export class Reader {
  /** @param {Uint8Array} data */
  constructor(data) {
    this.remaining = data;
  }

  /** @param {number} length */
  readBytes(length) {
    check(length <= this.remaining.length, "the data is truncated");
    const result = this.remaining.subarray(0, length);
    this.remaining = this.remaining.subarray(length);
    return result;
  }

  readNumber() {
    let result = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const [byte] = this.readBytes(1);
      result |= BigInt(byte & 0x7f) << shift;
      check(shift < 64n && result < 1n << 64n && (byte !== 0 || shift === 0n), "a number is too large or not in its shortest form");
      if (byte < 0x80) return result;
    }
  }

  readString() {
    return this.readBytes(Number(this.readNumber()));
  }
}

/** @type {(first: Key, second: Key) => number} */
export const compareKeys = (first, second) => Buffer.compare(first.path, second.path) || Number(first.addedEpoch - second.addedEpoch);

/** @type {(reader: Reader) => void} */
function skipPublishers(reader) {
  reader.readBytes(2); // marker
  const numbers = [reader.readNumber(), reader.readNumber(), reader.readNumber()];
  check(numbers.some((number) => number !== 0n) && numbers.every((number) => number < 1n << 16n), "an entry has invalid publishers");
  reader.readNumber(); // time of the added epoch
}

/** @type {(reader: Reader, key: Key) => PageRecord} */
function readLeafRecord(reader, key) {
  const [id, sha256, size] = [reader.readBytes(32), reader.readBytes(32), reader.readNumber()];
  reader.readNumber(); // modification time
  if (reader.remaining[0] === 1 && reader.remaining[1] === 1) skipPublishers(reader);
  const markerOrEpoch = reader.readNumber();
  const isExtended = markerOrEpoch === EXTENSION_MARKER;
  const extension = isExtended ? [reader.readNumber(), reader.readNumber(), reader.readNumber()] : [0n];
  check(extension.some((epoch) => epoch !== 0n) === isExtended, "an entry has an empty extension");
  const [supersededEpoch] = extension;
  const retiredEpoch = isExtended ? reader.readNumber() : markerOrEpoch;
  if (retiredEpoch !== 0n) reader.readString(); // reason
  const isLive = supersededEpoch === 0n && retiredEpoch === 0n;
  return {
    ...key,
    entry: { id, sha256, size, supersededEpoch, retiredEpoch },
    fileCount: isLive ? 1n : 0n,
    byteCount: isLive ? size : 0n,
    firstEpoch: key.addedEpoch,
    lastEpoch: [key.addedEpoch, retiredEpoch, ...extension].reduce((highest, epoch) => (epoch > highest ? epoch : highest)),
  };
}

/** @type {(reader: Reader, key: Key) => PageRecord} */
const readInteriorRecord = (reader, key) => ({
  ...key,
  childHash: reader.readBytes(32),
  fileCount: reader.readNumber(),
  byteCount: reader.readNumber(),
  firstEpoch: reader.readNumber(),
  lastEpoch: reader.readNumber(),
});

/** @type {(data: Uint8Array) => Page} */
export function parsePage(data) {
  check(data.length <= MAX_PAGE_SIZE, `a page has ${data.length} bytes, and the limit is ${MAX_PAGE_SIZE}`);
  const reader = new Reader(data);
  const [version, level, recordCount] = reader.readBytes(3);
  check(version === 1 && level <= 24 && recordCount >= 1 && recordCount <= 64, `invalid page: version=${version} level=${level} recordCount=${recordCount}`);
  const prefix = reader.readString();
  const readRecord = level === 0 ? readLeafRecord : readInteriorRecord;
  const records = Array.from({ length: recordCount }, () =>
    readRecord(reader, { path: Buffer.concat([prefix, reader.readString()]), addedEpoch: reader.readNumber() }),
  );
  check(reader.remaining.length === 0, "bytes follow the last record of a page");
  check(
    records.slice(1).every((record, index) => compareKeys(records[index], record) < 0),
    "the keys of a page are not ascending",
  );
  return { level, records };
}

// Shard sets: docs/design/formats/attestation.md, "Inventory".
import { equalBytes } from "@noble/curves/utils.js";
import { check } from "./check.js";
import { Reader } from "./page.js";
import { bytes } from "./schema.js";

const SHARD_COUNT = 65_536;
const [GAP_FORM, BITMAP_FORM] = [0, 1];

/** @type {(data: Uint8Array) => number[]} */
function decodeShards(data) {
  const body = data.subarray(1);
  if (data[0] === BITMAP_FORM) return [...Array(8 * body.length).keys()].filter((shard) => body[shard >> 3] & (1 << shard % 8));
  /** @type {number[]} */
  const shards = [];
  for (const reader = new Reader(body); reader.remaining.length > 0; ) shards.push((shards.at(-1) ?? -1) + 1 + Number(reader.readNumber()));
  return shards;
}

/** @type {(shards: number[]) => Uint8Array} */
function encodeShards(shards) {
  const gaps = [GAP_FORM];
  const bitmap = new Uint8Array(2 + ((shards.at(-1) ?? -1) >> 3));
  bitmap[0] = BITMAP_FORM;
  for (const [index, shard] of shards.entries()) {
    let gap = shard - (shards[index - 1] ?? -1) - 1;
    for (; gap >= 0x80; gap >>= 7) gaps.push((gap & 0x7f) | 0x80);
    gaps.push(gap);
    bitmap[1 + (shard >> 3)] |= 1 << shard % 8;
  }
  return gaps.length <= bitmap.length ? Uint8Array.from(gaps) : bitmap;
}

/** @type {import("./schema.js").Schema<number[]>} */
export function shardSet(value, name) {
  const data = bytes()(value, name);
  const shards = decodeShards(data);
  check((shards.at(-1) ?? 0) < SHARD_COUNT && equalBytes(encodeShards(shards), data), `${name} is not a canonical shard set`);
  return shards;
}

/** @type {import("./schema.js").Schema<number[]>} */
export function nonEmptyShardSet(value, name) {
  const shards = shardSet(value, name);
  check(shards.length > 0, `optional ${name} is an explicit zero`);
  return shards;
}

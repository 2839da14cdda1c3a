// Chunk proofs in BLAKE3's own Merkle tree: docs/design/formats/content.md.
import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes, rotr } from "@noble/hashes/utils.js";

const CHUNK_SIZE = 1024;
const BLOCK_SIZE = 64;
const MAX_SIZE = 2n ** 44n;
const [CHUNK_START, CHUNK_END, PARENT, ROOT] = [1, 2, 4, 8];
const IV = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const ROUND_COUNT = 7;

// The state indexes of the four columns and the four diagonals.
const MIXES = [[0, 4, 8, 12], [1, 5, 9, 13], [2, 6, 10, 14], [3, 7, 11, 15], [0, 5, 10, 15], [1, 6, 11, 12], [2, 7, 8, 13], [3, 4, 9, 14]];

/**
 * Half of BLAKE3's function G. Hash libraries do not export the compression function that the tree needs.
 * @type {(state: Uint32Array, indexes: number[], word: number, firstRotation: number, secondRotation: number) => void}
 */
function mixWord(state, [a, b, c, d], word, firstRotation, secondRotation) {
  state[a] += state[b] + word;
  state[d] = rotr(state[d] ^ state[a], firstRotation);
  state[c] += state[d];
  state[b] = rotr(state[b] ^ state[c], secondRotation);
}

/**
 * Returns the chaining value after one block of at most 64 bytes.
 * @type {(state: number[], block: Uint8Array, counter: number, flags: number) => number[]}
 */
function compressBlock(state, block, counter, flags) {
  const padded = new DataView(concatBytes(block, new Uint8Array(BLOCK_SIZE - block.length)).buffer);
  let words = Array.from({ length: 16 }, (_, index) => padded.getUint32(4 * index, true));
  const output = Uint32Array.of(...state, ...IV.slice(0, 4), counter % 2 ** 32, Math.floor(counter / 2 ** 32), block.length, flags);
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const [index, indexes] of MIXES.entries()) {
      mixWord(output, indexes, words[2 * index], 16, 12);
      mixWord(output, indexes, words[2 * index + 1], 8, 7);
    }
    words = PERMUTATION.map((index) => words[index]);
  }
  return state.map((_, index) => output[index] ^ output[index + 8]);
}

/** @type {(state: number[]) => Uint8Array} */
const encodeDigest = (state) => Uint8Array.from(state.flatMap((word) => [word, word >> 8, word >> 16, word >> 24]));

/** @type {(chunk: Uint8Array, chunkIndex: number, rootFlag: number) => Uint8Array} */
function digestChunk(chunk, chunkIndex, rootFlag) {
  let state = IV;
  for (let offset = 0; offset === 0 || offset < chunk.length; offset += BLOCK_SIZE) {
    const end = offset + BLOCK_SIZE;
    const flags = (offset === 0 ? CHUNK_START : 0) | (end >= chunk.length ? CHUNK_END | rootFlag : 0);
    state = compressBlock(state, chunk.subarray(offset, end), chunkIndex, flags);
  }
  return encodeDigest(state);
}

/**
 * Reports whether proof shows chunk number chunkIndex of the object that has id and size.
 * @type {(id: Uint8Array, size: bigint, chunkIndex: bigint, proof: {chunk: Uint8Array, path: Uint8Array[]}) => boolean}
 */
export function isValidChunkProof(id, size, chunkIndex, { chunk, path }) {
  const chunkOffset = Number(chunkIndex) * CHUNK_SIZE;
  if (size < 0n || size > MAX_SIZE || chunkIndex < 0n || chunkOffset >= Math.max(1, Number(size))) return false;

  /** @type {(offset: number, length: number, depth: number) => Uint8Array | undefined} */
  function digestNode(offset, length, depth) {
    const rootFlag = depth === 0 ? ROOT : 0;
    if (length <= CHUNK_SIZE) {
      return depth === path.length && chunk.length === length ? digestChunk(chunk, Number(chunkIndex), rootFlag) : undefined;
    }
    if (depth === path.length) return undefined;
    let leftLength = CHUNK_SIZE;
    while (2 * leftLength < length) leftLength *= 2;
    const isLeft = chunkOffset < offset + leftLength;
    const child = isLeft ? digestNode(offset, leftLength, depth + 1) : digestNode(offset + leftLength, length - leftLength, depth + 1);
    if (!child) return undefined;
    const block = isLeft ? concatBytes(child, path[depth]) : concatBytes(path[depth], child);
    return encodeDigest(compressBlock(IV, block, 0, PARENT | rootFlag));
  }

  const root = digestNode(0, Number(size), 0);
  return root !== undefined && equalBytes(root, id);
}

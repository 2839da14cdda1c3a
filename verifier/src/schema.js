// Deterministic CBOR with typed fields: docs/design/formats/signing.md, "Encoding".
import { equalBytes } from "@noble/curves/utils.js";
import { decode, encode } from "cborg";
import { check, InvalidError } from "./check.js";

/**
 * Checks the type of a decoded CBOR value and converts it. The name appears in errors.
 * @template T
 * @typedef {(value: unknown, name: string) => T} Schema
 */

const MAX_LIST_LENGTH = 262_144;

/** @type {(minimum: bigint, limit: bigint) => Schema<bigint>} */
const integer = (minimum, limit) => (value, name) => {
  check(typeof value === "bigint" || Number.isSafeInteger(value), `${name} is not an integer`);
  const result = BigInt(/** @type {number | bigint} */ (value));
  check(result >= minimum && result < limit, `${name}=${result} is outside ${minimum} to ${limit - 1n}`);
  return result;
};

export const uint8 = integer(0n, 1n << 8n);
export const uint32 = integer(0n, 1n << 32n);
export const uint64 = integer(0n, 1n << 64n);
export const int64 = integer(-(1n << 63n), 1n << 63n);

/** @type {Schema<boolean>} */
export function boolean(value, name) {
  check(typeof value === "boolean", `${name} is not a boolean`);
  return value;
}

/** @type {Schema<string>} */
export function text(value, name) {
  check(typeof value === "string", `${name} is not a text string`);
  return value;
}

/** @type {(length?: number) => Schema<Uint8Array>} */
export const bytes = (length) => (value, name) => {
  check(value instanceof Uint8Array, `${name} is not a byte string`);
  check(length === undefined || value.length === length, `${name} has ${value.length} bytes, expected ${length}`);
  return value;
};

/** @type {<T>(element: Schema<T>) => Schema<T[]>} */
export const list = (element) => (value, name) => {
  check(Array.isArray(value) && value.length <= MAX_LIST_LENGTH, `${name} is not a list of at most ${MAX_LIST_LENGTH} elements`);
  return value.map((item, index) => element(item, `${name}[${index}]`));
};

/**
 * A field that is absent when it is zero, false or empty.
 * @type {<T>(schema: Schema<T>) => Schema<T | undefined>}
 */
export const optional = (schema) => (value, name) => {
  if (value === undefined) return undefined;
  check(value && /** @type {{length?: number}} */ (value).length !== 0, `optional ${name} is an explicit zero`);
  return schema(value, name);
};

/**
 * @template {Record<string, Schema<unknown>>} F
 * @typedef {{[K in keyof F]: ReturnType<F[K]>}} Fields
 */

/** @type {<F extends Record<string, Schema<unknown>>>(fields: F, values: unknown[], name: string) => Fields<F>} */
const convertFields = (fields, values, name) =>
  /** @type {never} */ (
    Object.fromEntries(Object.entries(fields).map(([field, schema], index) => [field, schema(values[index], `${name}.${field}`)]))
  );

/**
 * An array with one element for each of fields.
 * @type {<F extends Record<string, Schema<unknown>>>(fields: F) => Schema<Fields<F>>}
 */
export const tuple = (fields) => (value, name) => {
  const length = Object.keys(fields).length;
  check(Array.isArray(value) && value.length === length, `${name} is not an array of ${length} elements`);
  return convertFields(fields, value, name);
};

/**
 * A field of a structure that skips to key. The fields after it continue from there.
 * @type {<T>(key: number, schema: Schema<T>) => Schema<T>}
 */
export const atKey = (key, schema) => Object.assign(schema.bind(null), { key });

/**
 * A map whose keys 1, 2, ... are fields, in order. The result keeps its encoding, for hashing.
 * @type {<F extends Record<string, Schema<unknown>>>(fields: F) => Schema<Fields<F> & {encoding: Uint8Array}>}
 */
export const structure = (fields) => (value, name) => {
  check(value instanceof Map, `${name} is not a map`);
  let lastKey = 0;
  const keys = Object.values(fields).map((schema) => (lastKey = "key" in schema ? Number(schema.key) : lastKey + 1));
  for (const key of value.keys()) check(keys.includes(key), `${name} has the unknown key ${key}`);
  const values = keys.map((key) => value.get(key));
  return { ...convertFields(fields, values, name), encoding: encode(value) };
};

/**
 * Decodes data, which must be the canonical encoding of a value of schema.
 * @type {<T>(schema: Schema<T>, data: Uint8Array, name: string) => T}
 */
export function decodeCanonical(schema, data, name) {
  let value;
  try {
    value = decode(data, { useMaps: true, allowUndefined: false });
    check(equalBytes(encode(value), data), "the encoding is not canonical");
  } catch (error) {
    throw new InvalidError(`decode ${name}: ${/** @type {Error} */ (error).message}`, { cause: error });
  }
  return schema(value, name);
}

/** The input is malformed, or does not prove what it states. */
export class InvalidError extends Error {}

/**
 * Throws an InvalidError with message unless condition holds.
 * @param {unknown} condition
 * @param {string} message
 * @returns {asserts condition}
 */
export function check(condition, message) {
  if (!condition) throw new InvalidError(message);
}

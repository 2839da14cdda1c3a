// Save certificates: docs/design/formats/certificate.md, and the proofs of docs/design/formats/manifest.md.
import { bytesToHex, equalBytes } from "@noble/curves/utils.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { verifyChain } from "./chain.js";
import { check } from "./check.js";
import * as messages from "./messages.js";
import { compareKeys, parsePage } from "./page.js";
import { decodeCanonical } from "./schema.js";
import { hashInDomain, parseBase64, parseFile, parseHash } from "./signing.js";

/** @import { Entry, Key, Page, PageRecord, Summary } from "./page.js" */

// The longest string that Node.js can parse as JSON is just below 512 MiB.
export const MAX_CERTIFICATE_SIZE = 500 * 2 ** 20;
const MEMBERS = ["format", "archive_id", "genesis", "files", "chain", "pages"];
const FILE_MEMBERS = ["path", "blake3", "sha256", "size"];
const MAX_EPOCH = 2n ** 64n - 1n;

/** @type {(total: Summary, record: Summary) => Summary} */
const addSummary = (total, record) => ({
  fileCount: total.fileCount + record.fileCount,
  byteCount: BigInt.asUintN(64, total.byteCount + record.byteCount),
  firstEpoch: record.firstEpoch < total.firstEpoch ? record.firstEpoch : total.firstEpoch,
  lastEpoch: record.lastEpoch > total.lastEpoch ? record.lastEpoch : total.lastEpoch,
});

/** @type {(parentLevel: number, record: PageRecord, bound: Key | undefined, child: Page) => void} */
function checkChild(parentLevel, record, bound, { level, records }) {
  check(level === parentLevel - 1, `a page of level ${parentLevel} has a child of level ${level}`);
  check(compareKeys(records[0], record) === 0, "the first key of a page differs from its parent's record");
  check(!bound || compareKeys(records[records.length - 1], bound) < 0, "the last key of a page is outside its range");
  const summary = /** @type {Summary[]} */ (records).reduce(addSummary);
  for (const field of /** @type {const} */ (["fileCount", "byteCount", "firstEpoch", "lastEpoch"])) {
    check(summary[field] === record[field], `a page has ${field}=${summary[field]}, and its parent states ${record[field]}`);
  }
}

/**
 * Returns the newest version of path in the manifest that has root, or undefined if it has none.
 * @type {(pages: Map<string, Page>, root: Uint8Array, path: string) => Entry | undefined}
 */
function findNewestEntry(pages, root, path) {
  /** @type {(hash: Uint8Array) => Page} */
  function getPage(hash) {
    const page = pages.get(bytesToHex(hash));
    check(page, `the proof lacks the page ${bytesToHex(hash)}`);
    return page;
  }
  const key = { path: utf8ToBytes(path), addedEpoch: MAX_EPOCH };
  /** @type {Key | undefined} */
  let bound;
  for (let page = getPage(root); ; ) {
    const index = page.records.findLastIndex((record) => compareKeys(record, key) <= 0);
    if (index < 0) return undefined;
    const record = page.records[index];
    if (!record.childHash) return equalBytes(record.path, key.path) ? record.entry : undefined;
    bound = page.records[index + 1] ?? bound;
    const child = getPage(record.childHash);
    checkChild(page.level, record, bound, child);
    page = child;
  }
}

/**
 * Returns the epoch and the paths that a save certificate proves in the archive archiveID, or throws an InvalidError.
 * @type {(data: Uint8Array, archiveID: Uint8Array) => {epoch: number, paths: string[]}}
 */
export function verifyCertificate(data, archiveID) {
  const file = parseFile(data, "mirrormesh-save-certificate/1", MAX_CERTIFICATE_SIZE);
  for (const member of Object.keys(file)) check(MEMBERS.includes(member), `unknown member ${JSON.stringify(member)}`);
  check(equalBytes(parseHash(file.archive_id, "archive_id"), archiveID), `the certificate is for the archive ${file.archive_id}`);
  const genesis = decodeCanonical(messages.genesis, parseBase64(file.genesis, "genesis"), "genesis");
  check(equalBytes(hashInDomain("genesis/1", genesis.encoding), archiveID), "the genesis does not hash to archive_id");
  check(genesis.version === 1n, `genesis version=${genesis.version}, expected 1`);
  const header = verifyChain(archiveID, genesis, decodeCanonical(messages.chain, parseBase64(file.chain, "chain"), "chain"));

  check(Array.isArray(file.files) && file.files.length > 0, "the certificate lists no files");
  check(Array.isArray(file.pages), "pages is not a list");
  const encodedPages = file.pages.map((page) => parseBase64(page, "page"));
  const pages = new Map(encodedPages.map((page) => [bytesToHex(hashInDomain("manifest-page/1", page)), parsePage(page)]));
  for (const stated of file.files) {
    check(typeof stated?.path === "string", "a file has no path");
    for (const member of Object.keys(stated)) check(FILE_MEMBERS.includes(member), `unknown member ${JSON.stringify(member)}`);
    const name = JSON.stringify(stated.path);
    const entry = findNewestEntry(pages, header.manifestRoot, stated.path);
    check(entry, `${name} is not in the manifest`);
    check(entry.retiredEpoch === 0n, `${name} was retired in epoch ${entry.retiredEpoch}`);
    check(entry.supersededEpoch === 0n, `${name} was deleted in epoch ${entry.supersededEpoch}`);
    check(equalBytes(entry.id, parseHash(stated.blake3, "blake3")), `${name} has another BLAKE3 hash`);
    check(equalBytes(entry.sha256, parseHash(stated.sha256, "sha256")), `${name} has another SHA-256 hash`);
    check(Number(entry.size) === stated.size, `${name} has size=${entry.size}, and the certificate states ${stated.size}`);
  }
  return { epoch: Number(header.epoch), paths: file.files.map((stated) => stated.path) };
}

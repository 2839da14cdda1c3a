import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import process from "node:process";
import { test } from "node:test";
import { MAX_CERTIFICATE_SIZE, verifyCertificate } from "../src/certificate.js";
import { InvalidError } from "../src/check.js";
import { verifyEvidence } from "../src/evidence.js";
import { shardSet } from "../src/shards.js";
import { parseHash } from "../src/signing.js";

const VECTORS = join(import.meta.dirname, "../../testdata/vectors");

/** @type {(path: string) => Buffer} */
const readVector = (path) => readFileSync(join(VECTORS, path));

const index = JSON.parse(readVector("evidence/index.json").toString());
const evidenceArchiveID = parseHash(index.archive_id, "archive_id");
const validCertificate = JSON.parse(readVector("certificate/valid.json").toString());
const certificateArchiveID = parseHash(validCertificate.archive_id, "archive_id");

for (const { file, valid, kind, server } of index.vectors) {
  test(`evidence ${file}`, () => {
    const verify = () => verifyEvidence(readVector(`evidence/${file}`), evidenceArchiveID);
    if (valid) assert.deepEqual(verify(), { kind, server });
    else assert.throws(verify, InvalidError);
  });
}

for (const file of readdirSync(join(VECTORS, "certificate"))) {
  test(`certificate ${file}`, () => {
    const data = readVector(`certificate/${file}`);
    const hasOwnArchive = /^(valid|invalid-deleted-file|invalid-recovery|invalid-aggregate)/.test(file);
    const archiveID = hasOwnArchive ? parseHash(JSON.parse(data.toString()).archive_id, "archive_id") : certificateArchiveID;
    const verify = () => verifyCertificate(data, archiveID);
    if (file.startsWith("valid")) assert.deepEqual(verify().paths, ["data/é #1.csv", "data/99"]);
    else assert.throws(verify, InvalidError);
  });
}

test("a changed byte of evidence makes it invalid", () => {
  for (const name of ["valid-vote-commits", "valid-root", "valid-proof-absent"]) {
    const file = JSON.parse(readVector(`evidence/${name}.json`).toString());
    const original = Buffer.from(file.evidence, "base64");
    for (let offset = 0; offset < original.length; offset++) {
      const evidence = Buffer.from(original.with(offset, original[offset] ^ 1)).toString("base64");
      const data = Buffer.from(JSON.stringify({ ...file, evidence }));
      assert.throws(() => verifyEvidence(data, evidenceArchiveID), InvalidError, `${name}: offset=${offset}`);
    }
  }
});

test("only the canonical form of a shard set is valid", () => {
  for (const [hex, expected] of Object.entries({ "00": [], "0001aa02": [1, 300], "010f": [0, 1, 2, 3] })) {
    assert.deepEqual(shardSet(Buffer.from(hex, "hex"), hex), expected);
  }
  for (const hex of ["", "01", "02", "0101", "010f00", "0000000000", "008000", "00808004"]) {
    assert.throws(() => shardSet(Buffer.from(hex, "hex"), hex), InvalidError, hex);
  }
});

test("the command's exit code gives the result", () => {
  /** @type {(...parameters: string[]) => number | null} */
  const runCommand = (...parameters) => spawnSync(process.execPath, [join(import.meta.dirname, "../verify.js"), ...parameters]).status;
  const path = join(VECTORS, "certificate/valid.json");
  assert.equal(runCommand("certificate", validCertificate.archive_id, path), 0);
  assert.equal(runCommand("certificate", index.archive_id, path), 6);
  assert.equal(runCommand("certificate", index.archive_id, `${path}.absent`), 1);
  assert.equal(runCommand("certificate"), 2);
  const directory = mkdtempSync(join(tmpdir(), "verifier-"));
  try {
    const largePath = join(directory, "large.json");
    writeFileSync(largePath, "");
    truncateSync(largePath, MAX_CERTIFICATE_SIZE + 1);
    assert.equal(runCommand("certificate", index.archive_id, largePath), 1);
  } finally {
    rmSync(directory, { recursive: true });
  }
});

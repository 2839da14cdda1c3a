// Command line. Exit codes are those of mirrormesh: 0 valid, 1 other failure, 2 usage, 6 verification failed.
import console from "node:console";
import { readFileSync, statSync } from "node:fs";
import process from "node:process";
import { MAX_CERTIFICATE_SIZE, verifyCertificate } from "./src/certificate.js";
import { check, InvalidError } from "./src/check.js";
import { MAX_EVIDENCE_SIZE, verifyEvidence } from "./src/evidence.js";
import { parseHash } from "./src/signing.js";

const COMMANDS = new Map([
  ["certificate", { verify: verifyCertificate, maxSize: MAX_CERTIFICATE_SIZE }],
  ["evidence", { verify: verifyEvidence, maxSize: MAX_EVIDENCE_SIZE }],
]);

const [commandName, archiveID, path, ...extraArguments] = process.argv.slice(2);
const command = COMMANDS.get(commandName);
if (!command || !path || extraArguments.length > 0) {
  console.error("usage: node verify.js certificate|evidence ARCHIVE_ID FILE");
  process.exit(2);
}
try {
  const { size } = statSync(path);
  // A larger certificate may be valid, so this is not a verification failure.
  if (commandName === "certificate" && size > command.maxSize) {
    throw new Error(`the file exceeds ${command.maxSize} bytes; check it with "mirrormesh certificate verify"`);
  }
  check(size <= command.maxSize, `the file exceeds ${command.maxSize} bytes`);
  console.log(JSON.stringify(command.verify(readFileSync(path), parseHash(archiveID, "ARCHIVE_ID"))));
} catch (error) {
  console.error(`${path}: ${/** @type {Error} */ (error).message}`);
  process.exitCode = error instanceof InvalidError ? 6 : 1;
}

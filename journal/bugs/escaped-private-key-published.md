# The private key guard missed a key inside a string

**Found by** the command line tester, a model: `cli/escaped-private-key-published`. `publish` made the archive's own publisher key public, and `get --delete`
deleted the only copy of another key.

**Cause.** The pattern allowed no backslash, quotation mark or comment prefix between the delimiters.

**Fix.** The guard decodes the escapes of string literals, URLs and markup. A block then counts if it is plain PEM, as before, or has a run of 40 base64 characters. The
key is rebuilt from those runs, so that a member's key is recognized too. Any text between the delimiters was rejected as the rule, because
source code that only names them would be refused.

**Test.** `TestReadPrivateKeysRecoversAnEmbeddedKey` failed for 11 of its 14 forms before the fix. The script and its control pass.

**Left.** The search covers the first 64 KiB of a file, and no compressed or base64-wrapped file (J43).

**Cost.** A source with such an embedded test key needs `--allow-private-keys`.

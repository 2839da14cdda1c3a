# The key guard missed keys in patches and form bodies

**Found by** the tester of the client fixes, a model: `clients-review/key-guard-misses-patch`.

**Cause.** A line prefix of `+` or `//` is base64, so a member's key was not recognized as one. Form encoding writes the delimiters' spaces as `+`.

**Fix.** The guard looks for the fixed prefix of an Ed25519 key inside a block, and accepts `+` in the delimiters.

**Test.** Three more forms in `TestReadPrivateKeysRecoversAnEmbeddedKey`, which failed before the fix.

**Script.** It passes, and so does its control.

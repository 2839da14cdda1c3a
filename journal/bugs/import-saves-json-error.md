# An import saved a JSON or XML error document as data

**Found by** the model that [refused HTML pages](import-saves-login-page.md): `{"error": "sign in"}` with status 200 became `a.nc`.

**Cause.** Only the label of HTML was compared with the name.

**Fix.** A response that is labelled as JSON or XML is refused under the name of about 70 common formats that are neither, also with a suffix of compression.
Listing the formats that may be JSON or XML instead would refuse ordinary files, since those have hundreds of extensions.

**Test.** Four cases of `TestResponseOfAnotherTypeThanItsNameIsRefused`.

**Cost.** A server that labels all its files as JSON needs `--allow-type-mismatch`.

**Left.** A document that could be the file, by its label and its name, is the same response as that file. `TestKnownIssueErrorDocumentWithAFittingTypeIsImported` shows it. A list with hashes refuses it.

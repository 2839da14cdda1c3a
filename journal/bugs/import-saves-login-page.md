# An import saved a sign-in page as data

**Found by** a model tester. Three `.nc` files were replaced with the page to which their URLs redirected, with exit code 0.

**Cause.** Any response with status 200 counted as the file.

**Fix.** An HTML response is refused unless the name is that of an HTML file and no redirect led to a page with another name.

**Test.** `TestResponseOfAnotherTypeThanItsNameIsRefused`. nginx gave the same before and after.

**Cost.** Data that a server labels as HTML needs `--allow-type-mismatch`. [JSON and XML](import-saves-json-error.md) followed.

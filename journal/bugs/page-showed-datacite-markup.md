# A valid description gave a literal <br>, and a wrong BibTeX author

**Found by** a model tester, with the examples of DataCite and the Citation File Format.

**Cause.** The abstract kept its line break tags. An institution without a type, or with an ORCID, got no braces. Two licences shared one URL.

**Fix.** A line break tag is a space. Braces enclose a name with two commas, and every entity. Several licences link to SPDX.

**Tests.** `TestAbstractHasNoLineBreakTagAndBibTeXSplitsNoInstitution`, `TestCitationFileHasEntitiesWithAnORCIDAndALinkForEachLicense`. The script passes.

**Cost.** None.

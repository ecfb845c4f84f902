# A placeholder behind a country's code became a subscriber

`+4700000000` and `+34999999999` were saved, and a person with one contact got five, and four triangles.

**Found by** a tester, on real processes.

**Cause.** The list of placeholders allowed for a country's code only in North America.

**Fix.** A number is rejected if one digit fills all that follows its code. We thought of sparing those that are valid, but `+919999999999` is valid and is a common placeholder, and Python has no way to tell what is valid. Binary files and the made-up numbers of the reference topology are exempt, as they are from the check of lengths.

**Test.** `spellings.tsv`.

**Cost.** The few real owners of such numbers, as of `+6588888888`, have their lines rejected, with that reason.

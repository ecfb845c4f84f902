# The console misread pasted numbers

`+47 (0)912 34 567` became +47091234567, and `22 33 44 55` was allowed as +22334455. Dashes and direction marks from documents were refused.

**Found by** trying the console in Chromium as a new user would.

**Cause.** The page removed a few separators, and took the rest as an international number.

**Fix.** The node reads the text with libphonenumber, at `/v1/written-number`. The console asks before it lists a number that may lack its country code.

**Test.** `WrittenNumberTest`, and `aPastedNumberIsFound` and `aMissingCountryCodeIsAskedAbout` in `ConsoleSafetyTest`.

**Cost.** One more request for each number that is typed.

# An erasure damaged notes about other people, and could stop every node

After +47 91234567 was erased, a note read "The money went to +45 [erased] and +34 66 [erased]. The loss is EUR [erased]."
And once an analyst had filled the notes of 32 alerts with "1 2 3 ...", any erasure ran nodes with 512 MB out of heap, again at each start.

**Found by** two testers, on real processes.

**Cause.** `Spellings` tried country codes of one, two and three digits, and matched the end of a longer number. It also made a list of all runs of digits in a page, which are twenty for each digit.

**Fix.** It knows how long each country code is, and leaves digits that are the end of a number which begins with `+`, 00 or 011. It goes through the runs without keeping them.
A node holds at most 4,000 characters of a page's digits in memory. A page with more is read at each erasure, one page at a time.

**A bug in the first fix.** A tester, on real processes, found that an erased number stayed in a note after `UTC+1` or `Case 0042 -`, which passed for the beginning of a foreign number.
Such a beginning must now start a word, and a number that has its own country code goes unless exactly another country code stands before it. `SpellingsTest.findsANumberAfterWhatOnlyLooksLikeACountryCode` shows it.

**A bug in the second fix.** A tester, on real processes, found that `Tel:+46 91556677` lost its number again, because a word began only after a space or a bracket, and that `+47 4791556677` stayed.
A `+` now begins a number after anything but a letter or a digit, and the number's own country code is not another one. `SpellingsTest.leavesAForeignNumberThatFollowsPunctuation` and `findsANumberWhoseOwnCountryCodeIsWrittenTwice` show it.

**What the third fix missed.** A code review found that `Tel:0046 91556677` and `Tel+46 91556677` still lost their numbers. An exit code may now follow a word's punctuation, and either beginning may directly follow a label such as `Tel` or `fax`.
Other words do not count, because of `UTC+1`. `SpellingsTest.tellsAForeignNumberFromTheErasedOneDirectlyAfterALabel` shows it.

**Test.** `SpellingsTest`, and `AlertsTest.aForgottenNumberLeavesAPageWithTooManyDigitsToBeHeldInMemory` in `engine`.

**What cannot be told apart.** Digits without a country code that are the whole national number are taken out, even where they were a sum or a date. The pages that do name the number are still rewritten in one change, and so are in memory together.

# Python's erasure was acknowledged, and erased nobody

`tercet ingest` saves `+4402079460958` as `442079460958`. Python's `erase` of the number as the file has it returned a receipt, and every edge stayed. Its look-ups and lists, and `tercet subscriber`, also took the spelling that is never saved.

**Found by** a tester, on real processes.

**Cause.** Only Python's `ingest` and the command's `erase` looked for a national prefix.

**Fix.** Wherever Python or the command reads a number with a `+` and such a prefix, it refuses it. Digits without a `+` may be any id, so they are taken as they are, but an erasure then fails if the other spelling has contacts.

**Test.** `test_no_erasure_or_question_misses_a_number_that_was_saved_without_its_national_zero`, and `SubscriberReaderTest.noQuestionIsAskedAboutASpellingThatIsNeverSaved`.

**Cost.** Python has no library of numbering plans, so it knows only the prefix 0. HTTP and Java take ids as they are given.

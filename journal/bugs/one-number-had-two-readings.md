# A number's spelling decided whose it was

`+44 020 7946 0958` and `+4402079460958` became two subscribers. With `--region SG`, the Spanish `0034612345678` became the Swedish 4612345678. Numbers with no-break spaces, with points between their groups, or as `="+4791234567"` were rejected.

**Found by** a tester, on real processes.

**Cause.** Only numbers with punctuation went to libphonenumber, which drops a national prefix. In Singapore, it takes any of 000 to 039 for the international prefix, and nothing compared that reading with the one after 00.

**Fix.** `TrunkPrefixes` gives plain digits to the library whenever the national prefix, a 0 or the country code follows that code. A number after 00 is taken if that is its only valid reading, and rejected if it has another. The Kafka source shares the reader. Python has no such library, so its `ingest` refuses a 0 between a country code and nine or more digits, except where numbers begin with one. Our first rule refused any such 0, also in questions. That shut out ids which are padded with zeros, and kept a false number from being erased.

A tester found two faults in the fix. `erase +4402079460958` succeeded and left the edges that a file had saved without the 0, so the command now fails and names that number. And any points were taken for groups, even in `22.01.2027`. Without a `+`, only the North American and French groups are now.

**Python** checked only numbers with a `+`, so a table of integers saved the false number. We had once checked those too, and taken it back, because the same digits may be a pseudonym. The cure was to let the caller say which, with `any_id=True`. Without it, Python now reads numbers as the command does. [The rules of both](../plain-files.md#numbers) have since come to include lengths, and `TrunkPrefixes` has become `NumberingPlan`.

**Test.** `EraseSpellingTest`, `SubscriberReaderTest.spacesDoNotDecideWhoseNumberItIs`, and the five after it. In Python, `test_a_number_is_saved_in_the_commands_spelling`.

**Cost.** Each plain number costs a look-up in a table, which was not timed. Validating them all would be many times slower, and would reject ranges that the library does not know yet. Integers in binary files, in Java and in the API are still taken as they are.

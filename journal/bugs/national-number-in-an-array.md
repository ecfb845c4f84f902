# The Python client took national numbers in an array

A frame with the British number 07911 123456, whose 0 pandas had dropped, was refused. The same frame's `to_numpy()` was saved, as the Russian +7 911 123456. So were its dictionaries.

**Found by** a code review.

**Cause.** [The check](national-number-saved-as-another.md) was made only for a `DataFrame`, but the client takes whatever pandas can turn into one.

**Fix.** Everything is checked except plain pairs, which are Tercet's own format, as lines of `a,b` are. A table that its user has turned into plain pairs cannot be told from them.

**Test.** `test_so_is_a_table_of_any_other_shape` in `clients/python/test_tercet.py`.

**Cost.** Programs that send arrays of international numbers need `international=True`.

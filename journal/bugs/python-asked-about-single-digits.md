# The Python client answered about a number's digits

`subscribers("4791234567")` gave ten rows, for the subscribers 4, 7, 9 and so on, and no error.

**Found by** a tester.

**Cause.** The client made a list of whatever it was given, and a string is a list of its characters.

**Fix.** A lone string or integer is one number. Bytes are refused.

**Test.** `test_a_lone_number_is_not_taken_for_a_list_of_its_digits`, in `clients/python/test_tercet.py`. The fix was checked against a stand-in for a node, and not on real processes.

**Cost.** None.

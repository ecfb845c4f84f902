# The Python client could not ingest over a narrow link

With a site's links at 1 Mbit/s, `ingest` sent the same batch for a minute, and then failed with `buffers_full`.

**Found by** a tester, on real processes.

**Cause.** A node refuses a batch that its links cannot carry in time, and asks for smaller ones. The Java client halves such a batch, but the Python client did not.

**Fix.** After a refusal for its size, the client goes on with batches of half the size. A batch that may have been saved is never split, since only the same batch gets the first stamp.

**Test.** `test_a_batch_that_is_refused_for_its_size_is_halved_unless_it_may_have_been_saved`, in `clients/python/test_tercet.py`. The fix was checked against a stand-in for a node, and not on real processes.

**Cost.** The batches stay small for the rest of that call, even if the link recovers.

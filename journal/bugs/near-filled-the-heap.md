# One analyst's search for neighbours ended two nodes of three

The question had `max_contacts=100`, and was about a number whose 3,900 contacts had 4,200 contacts each. Asked four at a time at each node, it ended nodes with heaps of 1 GB. Its answer is an empty list.

**Found by** a tester, on real processes, with no fault.

**Cause.** The node that answered reserved room for 101 entries of each row. The duties read 4,096 of each, for all rows at once, and reserved nothing. That was 16 million entries for a reservation of 400,000. The refusal of a large search even advised a lower `max_contacts`, which led here.

**Fix.** [Whoever allocates also reserves](../who-reserves.md). A part cuts rows short once a question has its share of the heap, and the part and the duty each reserve what they hold. A search also looks the counts up before it reads more rows than the usual `max_contacts` allows, since a duty that counts few of a hub's contacts goes through the whole row.

**Tests.** `GraphReadsTest.noReplyOfAPartHasMoreEntriesThanTheHeapHasRoomFor` and `LeastHeapTest`.

**Cost.** Large reads of rows wait for each other, and take more round trips within a site. A search with a low `max_contacts` about a number with over 500 contacts takes one more round trip between sites.

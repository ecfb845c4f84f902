# A cursor showed a contact that the audit log did not have

**Found by** a code review.

**Cause.** A page of triangles can end at a contact who closes none. Its cursor then holds that number, in base 36, but only the members of the page's triangles were recorded.

**Fix.** The numbers in the cursor are recorded as shown too.

**Test.** `AuditTest.recordsAContactThatOnlyACursorShows`.

# The console opened a case twice

The node saved a case and died before its reply. After a reload, *Open a case* made a second one, and neither could be deleted.

**Found by** a tester, in a browser.

**Cause.** The key of the request was made anew whenever the panel was drawn.

**Fix.** The key is kept as a draft is, until a reply has come. A page from another node has other storage, so the button also looks for an open case with just these members, and goes there. The group's page lists its cases.

**Test.** `ConsoleWordsTest.aCaseWhoseReplyWasLostIsNotOpenedAgainAfterAReload`.

**Cost.** The console opens no second case about the same numbers while one is open. The command still can.

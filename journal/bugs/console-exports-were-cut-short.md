# The console's exports and listings were cut short in silence

A CSV held 200 triangles, 1,000 contacts or 50 surges, whatever there were. Later contacts could not be reached, `j` stopped at the 100th alert, and **Team** counted only the alerts that it had loaded.

**Found by** trying the console in Chromium as a new user would.

**Cause.** A table exported the rows on the screen.

**Fix.** An export fetches every page at the table's T, and saves nothing if one fails. A ranking has no pages, so its file says when it is only the top. Each listing says when there is more.

**Test.** `ConsoleSafetyTest`, in `anExportHasEveryRowOrSaysThatItHasNot` and `aLongFolderSaysSoAndLeadsToTheRest`.

**Cost.** An export takes a request for each 1,000 rows, and those rows count towards the audit log's quota.

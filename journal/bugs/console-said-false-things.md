# The console's words did not fit its figures

| It said | Cause | Now |
|---|---|---|
| LIVE, while the search for rings was 390 s behind | Only T was watched | A banner tells once the search trails T by a minute |
| "Triangles closed 105" since yesterday, beside a flat curve | Surges over days go by arrival, and the curve by first calls | They are called received, in the command too. The console says how many of the first number's are history |
| "Send less or add machines", with a node down | Lag ranked above a missing node | The node comes first in every headline |
| A past day's links above today's members | Only the drawing followed the slider | The tables follow it too, and nothing stays while an answer is on its way |
| A timeline from "23:59:59" to "00:00:00" | Days were printed as times | A moment is only as exact as its link's date |
| Another ranking at a shared address | The tick *Hubs* was not in the address | It is, and the CSV names it and the prefix. A prefix that is no number is refused |
| "Score 0" and "before the ring formed" in a case's report | A case used a ring's words | It has its own, and says when its links were read |

**Found by** a tester, in a browser.

**Test.** `ConsoleWordsTest`. It gives the page a changed status for the late search and the missing node.

**Cost.** Surges over days ask one more question every 30 s. The surges' CSV has two more columns at its end, and over days its second is `received`.

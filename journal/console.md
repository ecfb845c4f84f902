# A console built round the inbox

The first console showed the present: rings and surges of the last minutes, beside a map of the sites. It could not support a day's work.
A ring that nobody was looking at was gone in 15 minutes, and a shared address died with it. Everybody saw the same rows, and nobody
could tell who had which. Clicking a member replaced the drawing, the export had neither edges nor times, and on a phone a tap on a ring
changed nothing in view. Alerts gave rings an identity, and [the console](../docs/analysts.md) now starts from them.

## Decisions

**Taking an alert is a compare-and-set.** Every change names the owner that the screen showed (`if_owner`), so the slower of two analysts is
told who was first. If the last write won, both would believe for a while that the alert was theirs. A lock that expires would take an alert
from somebody who had gone to lunch.

**The inbox is polled every 3 s.** A stream of events would be quicker, but needs resuming across nodes, and a stale list does no harm once
taking is safe. We tried 40 tokens on the five sites of `tercet demo`, each polling a list and an alert, and all going for the top
alert until they had one. In 30 s, at a load average of 58 on 32 cores:

| | Requests | Median | Slowest | Outcome |
|---|--:|--:|--:|---|
| List | 342 | 195 ms | 528 ms | All answered |
| One alert | 342 | 194 ms | 366 ms | All answered |
| Take | 183 | 356 ms | 1,866 ms | 19 alerts got one owner each, and 164 tries were told that they were late |

Rings and surges, which cost far more, are now asked for only while Explore is open.

**An alert's address holds only its id.** The picture and the replay come from the edges that are stored with it, and need nothing from the graph's short
past. With every site's clock set 25 hours ahead, an alert opened whole at another site. A held view of Explore was gone by then, as it must be,
so the console now shows the same numbers as they are, and says so.

**Members sit on a circle, in the order in which they joined.** A force layout of a near-clique is a heap that moves whenever an edge is added. On a circle
nothing moves during the replay, and stages show as arcs. The picture is drawn in pixels and not scaled, which is what keeps labels readable on a phone.

**Evidence is one HTML file.** It holds the picture, notes and edges, needs no script, and any browser prints it. A PDF library would have been
larger than the console. The file is not signed, so it proves no more than its sender's word.

**The token may stay in the browser.** Otherwise every alert opened from a chat message asks for it again. Local storage can be read by any script of
the page, so the page runs only its own (`Content-Security-Policy`), and builds everything from text nodes. An `HttpOnly` cookie
would be safer against scripts, but every route would then need a defence against forged requests.

**A double-click is one click, everywhere.** Three buttons turned into their opposite under the pointer. We weighed these remedies:

| Remedy | Why not alone |
|---|---|
| Keep dangerous buttons apart | It must be proved again for every state and width, and a toggle is its own opposite |
| Confirm every verdict | It doubles the clicks of the commonest act |
| Ignore clicks that the system counts as the second | Touch screens and remote desktops may not count them |
| Ignore a click within 600 ms and 12 px of the last | It misses a colleague's change, which can turn **Take** into **Take over** just before a single click |

So `clicks.js` does the last two for the whole page, and an alert's buttons rest for 700 ms whenever its state, owner or evidence changes. The cost is
that nobody can page faster than that with the mouse. The test forges the second click's timestamp, and so does not depend on the machine's speed.

**No letter changes an alert by itself.** The first letter of a word that has missed its box is the same event as a command. Our first guard waited for a letter that is no key, and so came too late for "but" and "fine". These remedies were weighed by reasoning, and only the last was built:

| Remedy | Verdict |
|---|---|
| Act only if no other key follows within a second | It is still a guess, which a slow typist defeats, and every verdict waits that second |
| Send stray letters to the note's box while it has a draft | It leaves out the first word of a note, and the keys would be dead on every alert with a draft |
| Only offer an undo | A verdict goes to the webhook and to Kafka at once, and somebody who looks at the keyboard misses the offer |
| Hold Alt or Ctrl | Browsers and desktops take `f`, `b` and `t` with those |
| The key proposes, and Enter confirms | Chosen. It needs no timing, and costs one keystroke. Any other key or a click cancels |

A verdict by key leaves the screen at once, so its message also has an undo.

**A second reason is added to the first.** Refusing it with `conflict` is simpler, but would stop programs that fill a list with `PUT`, and ignoring it loses the second
analyst's words. A list of notes in each entry would need erasure and backups to learn a new field. A line in the same text needs neither. For the sake of the same programs the
server still lets a number be on both lists, which loses nothing. The console refuses to do that, and marks such entries.

**The node reads pasted numbers.** libphonenumber alone was not enough. Norway has no trunk prefix, so it keeps the zero of `+47 (0)912 34 567`, which Italy needs. It reads letters as keypad digits, and the
graph holds ids that no numbering plan has. So `WrittenNumber` tries the number without and with that zero, and says how sure it is. Digits that are in the graph as they stand are not corrected.

**A subscriber's panel stays a snapshot.** Following T would redraw a busy number every few seconds, and take away the page and the zoom. One cheap look-up every 3 s tells instead when the counts have moved on.

**Drafts are kept where the token is,** under its name. They can name subscribers, and no erasure reaches a browser, so signing out deletes them, and on a shared computer they end with the tab.

**The page sorts and filters, and not the node.** Other orders would each need a cursor, and an inbox that a team can clear has hundreds of alerts. So the page reads up to 5,000, and says so if there are more.

**One's place is an alert, and not a row's number.** Rows come and go under the reader. The open alert is remembered as it was last listed, and `j` finds where it would stand now.

**Watch polls.** `/v1/watch` sends ten events a second, and a browser's `EventSource` cannot carry a token. A look-up every 2 s shares the page's handling of lost quorums and of T.

## What went wrong

- The note field took no typing: its handler for Ctrl+Enter returned `false` for every other key. Screenshots could not show that, and `ConsoleTest` did.
- A refresh replaced the rows that had changed, which loses a click that it falls in the middle of. `update` in `dom.js` now changes them in place.
- Straight lines to a shared contact passed behind other members, and seemed to come from them. They are now curves.

## What is missing

When its node dies, the page names other nodes but cannot link to them, since status has no addresses. Only Chromium was tried, and phones only as a narrow window in it.

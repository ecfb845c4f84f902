# A look-up waited at a lane that had just moved

**Found by** `LaneFaultsTest` with `-Dseeds=64`, at seed 27: on a whole cluster, a look-up said `site_unreachable`.

The lane had just been handed to the site's other node. Its old leader's log was closed, and everybody who waited on it had been
told. But for up to 100 ms more it still took look-ups, and one that came then waited for a confirmation that nobody would
ever give or fail. That used up the asker's 5 s. Now it fails at once, and the asker tries the new leader. The same run then passed.

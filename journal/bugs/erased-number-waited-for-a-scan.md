# An erased number waited for a scan that never came

The simulated year showed the alerts' files growing by one number a month. An erased number stays in the alert store until the scans for rings have passed its stamp, so that a scan under way cannot bring it back.
That test keeps only ten seconds of history, and its scans never got there. A real cluster whose scans keep failing would have kept the numbers too, and `tercet erasures` would have said so for ever.

No scan can see further back than the history. So after a failed scan, the scanner now drops the erasures that are older than that. `YearTest` covers it.

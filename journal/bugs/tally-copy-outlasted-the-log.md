# A tally's copy started again and again, and kept every attempt

**Found by** reading, with the sizes of a large cluster in mind. A copy of a tally needs the source's log from the moment at which the copy began. The source went on trimming that log to `history_s`. A copy
that was too slow for that failed, was set aside, and began again. What is set aside is deleted only once the tally is verified at two sites, which is what this copy was for. So on a narrow link the lanes
would never have been trimmed again, and the attempts would have filled the disk.

With one second of history and a round trip of 400 ms, five attempts in a row failed.

**Our first fix was wrong.** We fetched the log after each section of the table, and not only at the end. The same five attempts failed, since their first entries were gone before they were asked for.

**Fix.** A tally does not trim its log while another replica keeps asking for pieces, nor for 10 s afterwards. Shard files already linger in the same way. `LongCopyTest` holds it.

**Still true:** a copy whose link breaks starts from the beginning, and its pieces stay until the tally is verified at two sites.

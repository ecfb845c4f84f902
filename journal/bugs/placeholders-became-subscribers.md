# Withheld callers, short codes and totals became subscribers

A file in which withheld callers were written as `+266696687` gave 13 triangles, where 5 is right. All such callers were one subscriber, who closed a triangle with any two people called who knew each other.
`112`, the extension `2001` and a spreadsheet's sums of the two columns got in as well. None of those edges could be taken out again.

**Found by** a tester, on real processes, with files shaped like those of Twilio and of a company's switch.

**Cause.** Without `--region`, any digits in range were a subscriber.

**Fix.** `SubscriberReader` rejects known placeholders and what is too short, for files of every format and for Kafka. `Totals` keeps the running sums of both columns, so it needs no label in any language.
`--any-id` is for ids that are not telephone numbers. Demanding a valid number would have been simpler, but it is slow, it rejects number ranges that are newer than the library, and it rejects the reference topology's numbers.

**Left.** The HTTP API takes any integer in range, as it is documented to. A switch's own placeholder that looks like a real number still goes in.

**Tests.** `SubscriberReaderTest` and `OrdinaryFilesTest.noFalseEdgeGoesIn`.

# `tercet count FILE` took rows of names for a header, and printed too few triangles

Without a header, `user1,user2`, `user2,user3`, `user1,user3` gave no triangle. A file of hexadecimal hashes lost every line above the first that began with a digit.
`Ann Lee,Bo Lee,3` was split at its spaces, a row that began with a hashtag was a comment, and `caller,time,callee` without a header gave 0.

**Found by** a tester, who read the reader and then made up 44 small files of one graph.

**Cause.** The reader decided what a header is from the top of the file alone, and never checked that guess against the rows below.

**Fix.** A guessed header is refused if one of its names turns up as an id, even with other digits in it, or if nothing sets it apart from the row below. Names are parted by spaces only in a file that has no other delimiter.
First columns that share no id are refused if two other columns may. So are `from` and `to` beside two such columns, since they may be times, and ids that are padded in different ways.

At first only the very same name counted, so `user1,user2` above rows such as `user101,user102` still lost an edge. We had thought that nothing in such a file could tell, but the spelling of its other ids does.

**Test.** `CountFormatsTest`.

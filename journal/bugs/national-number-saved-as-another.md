# A national number was saved as somebody else's

A file from a switch in Arkansas was loaded with `--columns` and without `--region`. The number 479 234 5678 was saved as the Norwegian +47 923 45 678, who then had contacts and a triangle.

**Found by** a review of what the documents admit, and then seen on real processes.

**Cause.** Without `--region`, any digits were taken to be international.

**Fix.** In a file's columns and in Kafka's fields, digits without a `+` are rejected if they are a valid national number in a country of the ingesting site. The site's prefixes give those countries.
`--region` or `--international` says how to read them. Python has no table of numbers, so it wants a `+` on every number of a frame, or `international=True`.

Lines of `a,b`, lists of pairs and the HTTP API are Tercet's own formats, in which a number is international by definition, and they are not checked.
Nor can the check know the national numbers of a country that the site does not serve.

**Test.** `IngestCommandTest.digitsThatAreANumberBothInArkansasAndInNorwayAreRefusedUntilTheUserChooses`, one in `MessagesTest`, and one in `clients/python/test_tercet.py`.

**Cost.** Jobs whose international numbers have no `+` may need the new option, and Python programs that send such frames do.

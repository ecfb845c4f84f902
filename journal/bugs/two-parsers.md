# Files and Kafka counted the wrong person

**Found by** sending national numbers with `tercet ingest`. `07911123456,07911123457` was acknowledged and saved as subscriber 7911123456, and the lone number
`47 91234567` became an edge between 47 and 91234567. HTTP refused both. No edge can be undone.

**Cause.** There were two parsers. The one for files and Kafka was written to be forgiving, and its property test pinned leading zeros as correct.

**Fix.** `CsvRecords` and `BinaryRecords` serve all three. They accept what has one reading (a tab, spaces around a number, a comment), and refuse the rest.
In seven alternating runs on a busy machine, a million lines took 33 to 58 ms (median 43), against 35 to 65 ms (median 51) for HTTP's old parser.

**Of the same kind,** and now refused:

- Unknown query parameters were ignored, so `/v1/count?as_of=STAMP` gave the count of now. Each route lists its parameters, and `OpenApiTest` holds the lists to `openapi.json`.
- Unknown fields of a JSON batch were ignored, so a `producer` or `stamp` there had no effect.
- `/v1/subscribers/07911123456` and `tercet subscriber 07911123456` answered about 7911123456.
- A line that begins with a dialling code, such as `#31#4791234567`, was skipped as a comment. A comment now needs a space after its `#`.

**Still possible.** A file that is cut off in the middle of its last number looks like one with no final line end. Gzip the file, and that is noticed.

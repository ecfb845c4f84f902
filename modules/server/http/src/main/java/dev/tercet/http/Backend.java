package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Operations;

/** What the server stands in front of. It is called from many threads at once. */
public record Backend(Ingest ingest, Answers answers, Operations operations) {}

package dev.tercet.http;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;

/** The services that the server calls, from many threads at once. */
public record Backend(Ingest ingest, Answers answers, Operations operations, Alerts alerts, Privacy privacy) {}

package dev.tercet.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** What all commands have in common. */
@Command(
        name = "tercet",
        description = "An exact, continuously updated triangle count over call records that arrive at distant sites.",
        version = "tercet 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 100)
class Root {}

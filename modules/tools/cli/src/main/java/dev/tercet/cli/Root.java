package dev.tercet.cli;

import dev.tercet.model.Build;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** What all commands have in common. */
@Command(
        name = "tercet",
        description = "An exact, continuously updated triangle count over call records that arrive at distant sites.",
        versionProvider = Root.Version.class,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpWidth = 100)
class Root {
    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tercet " + Build.VERSION + ", format " + Build.FORMAT};
        }
    }
}

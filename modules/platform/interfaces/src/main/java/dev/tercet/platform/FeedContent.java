package dev.tercet.platform;

import java.util.Locale;

/** What feeds carry between sites. */
public enum FeedContent {
    RECORDS,
    CHANGES,
    CREDITS;

    public String id() {
        return name().toLowerCase(Locale.ROOT);
    }
}

package dev.tercet.alerts;

/** A number whose records up to a stamp must be forgotten. */
record Erasure(long number, long stamp) {
    boolean covers(Link link) {
        return link.touches(number) && link.stamp() <= stamp;
    }

    /** Takes the number out of free text, also where its digits are grouped, as in "+47 912 34 567". */
    String redact(String text) {
        String digits = String.join("[ .()-]{0,2}", Long.toString(number).split("", 0));
        return text.replaceAll("(?<!\\d)(\\+|00)?" + digits + "(?!\\d)", "[erased]");
    }
}

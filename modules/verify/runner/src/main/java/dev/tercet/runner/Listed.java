package dev.tercet.runner;

/**
 * A test method or nested class, as JUnit has found it.
 *
 * @param id JUnit's unique id
 * @param slow whether its class is tagged so
 * @param isolated whether its class is marked {@code @Isolated}
 */
record Listed(String className, String member, String id, boolean slow, boolean isolated) {
    static Listed parse(String line) {
        String[] fields = line.split("\t");
        return new Listed(
                fields[0], fields[1], fields[2], Boolean.parseBoolean(fields[3]), Boolean.parseBoolean(fields[4]));
    }

    String line() {
        return String.join("\t", className, member, id, Boolean.toString(slow), Boolean.toString(isolated));
    }
}

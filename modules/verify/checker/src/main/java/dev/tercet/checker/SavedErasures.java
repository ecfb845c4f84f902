package dev.tercet.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Finds out from the cluster's list which erasures were saved, and holds that list against the replies. */
final class SavedErasures {
    record Erasure(long number, long stamp, long done) {}

    private SavedErasures() {}

    static List<Erasure> check(History history, Verdict verdict) {
        boolean isWhole = history.erasurePages().stream()
                .anyMatch(page -> page.reply().text("next").isEmpty());
        List<Erasure> saved = new ArrayList<>();
        history.erasures().stream()
                .collect(Collectors.groupingBy(Event.Erasure::number))
                .forEach((number, attempts) -> {
                    List<Erasure> acknowledged = attempts.stream()
                            .filter(attempt -> attempt.reply().succeeded())
                            .map(attempt -> new Erasure(number, attempt.stamp(), attempt.done()))
                            .toList();
                    long inDoubt =
                            attempts.stream().filter(Event.Erasure::unknown).count();
                    List<Erasure> listed = listed(history, number);
                    verdict.check(
                            Promise.ERASURES_ARE_LISTED,
                            isWhole
                                    && listed.containsAll(acknowledged)
                                    && listed.size() <= acknowledged.size() + inDoubt,
                            () -> (isWhole ? "the list has " + listed : "the list could not be read") + ", after "
                                    + attempts);
                    verdict.add("erasures in doubt", inDoubt);
                    saved.addAll(listed);
                });
        return saved;
    }

    private static List<Erasure> listed(History history, long number) {
        List<Erasure> listed = new ArrayList<>();
        for (Event.ErasurePage page : history.erasurePages()) {
            String fingerprint = fingerprint(page.reply().text("salt"), number);
            for (JsonNode order : page.reply().json().path("erasures")) {
                if (order.path("fingerprints")
                        .valueStream()
                        .map(JsonNode::asText)
                        .anyMatch(fingerprint::equals)) {
                    listed.add(new Erasure(
                            number,
                            order.path("stamp").asLong(),
                            order.path("done").asLong()));
                }
            }
        }
        return listed.stream().distinct().toList();
    }

    private static String fingerprint(String salt, long number) {
        try {
            byte[] text = (salt + ":" + number).getBytes(StandardCharsets.UTF_8);
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(text))
                    .substring(0, 24);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}

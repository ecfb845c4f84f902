package dev.tercet.cli;

import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.PhoneNumbers;
import dev.tercet.reading.SiteCountries;
import dev.tercet.reading.SubscriberReader;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the subscribers in a file or a topic are written. */
final class NumberOptions {
    // Turn this on when the records hold numbers as they were dialled, which are otherwise rejected or misread; that
    // gain was not measured. It is off because only the user knows the country, and because it is slow: 600,000 rows of
    // a file took 31 s of CPU on an overloaded machine (journal/files-as-they-come.md).
    @Option(
            names = "--region",
            paramLabel = "CC",
            description = "Read numbers as they are dialled in this country, such as NO, and reject invalid ones.")
    private @Nullable String region;

    // This accepts national numbers that are also valid international ones: 1.4% to 8.9% of random numbers in four
    // countries (journal/files-as-they-come.md). It is off because a wrong guess silently counts the wrong person. Turn
    // it on only if every foreign number has a + or a prefix such as 00.
    @Option(names = "--national", description = "With --region: every foreign number has a + or a prefix such as 00.")
    private boolean national;

    // This accepts digits without a + that could also be a national number at the site; how many records that saves was
    // not measured. It is off because such a national number would be saved as somebody else's
    // (journal/bugs/national-number-saved-as-another.md). Turn it on only if every number has its country code.
    @Option(names = "--international", description = "Every number has its country code, also where it has no +.")
    private boolean international;

    // This lets in graphs whose ids are small or arbitrary. It is off because, in call records, a short code or a
    // placeholder would become one subscriber who closes false triangles
    // (journal/bugs/placeholders-became-subscribers.md). Turn it on only if the ids are not telephone numbers.
    @Option(names = "--any-id", description = "The ids are not telephone numbers, so take each as it is written.")
    private boolean anyId;

    /**
     * Fails if the options contradict each other.
     *
     * @param site is asked only if the options do not say how the numbers are written
     */
    SubscriberReader reader(Supplier<SiteCountries> site) {
        if (national && region == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--national needs --region");
        } else if (Stream.of(region != null, international, anyId)
                        .filter(isGiven -> isGiven)
                        .count()
                > 1) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "give either --international or --region or --any-id");
        } else if (anyId) {
            return SubscriberReader.ANY_ID;
        } else if (region != null) {
            return SubscriberReader.dialled(new PhoneNumbers(region, national));
        }
        return SubscriberReader.international(international ? SiteCountries.NONE : site.get());
    }

    /** Whether the user has said that the ids are telephone numbers. */
    boolean saysHowNumbersAreWritten() {
        return region != null || national || international;
    }

    boolean hasRegion() {
        return region != null;
    }

    boolean isAnyId() {
        return anyId;
    }

    /** Those of the site to which the client sends its batches. */
    static SiteCountries countriesOf(TercetClient client) {
        Status status = client.status();
        String name = client.nodes().getFirst().site() == null
                ? status.site()
                : client.nodes().getFirst().site();
        return SiteCountries.of(name, Objects.requireNonNullElse(status.sites(), List.of()));
    }
}

package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pages through a subscriber's contacts. The cursor holds the watermark and the last contact, so any node takes it. */
final class ContactLister {
    private final Watermarks watermarks;
    private final Contacts contacts;

    ContactLister(Watermarks watermarks, Contacts contacts) {
        this.watermarks = watermarks;
        this.contacts = contacts;
    }

    Answers.ContactPage page(long number, int limit, @Nullable String cursor, Moment moment) {
        Watermarks.Mark mark;
        long after = 0;
        if (cursor != null) {
            if (!cursor.matches("\\d{1,15}-\\d{1,15}-\\d{1,15}")) {
                throw new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one that an earlier page gave");
            }
            String[] fields = cursor.split("-", -1);
            watermarks.requireOwnCursor(Long.parseLong(fields[2]));
            mark = watermarks.resolvePage(Long.parseLong(fields[0]), moment);
            after = Long.parseLong(fields[1]);
        } else {
            mark = watermarks.resolve(moment);
        }
        watermarks.requireHistory(mark.stamp());
        // One extra contact is fetched, to find out whether a full page is the last.
        Contacts.Contact[] found = contacts.of(new long[] {number}, mark.epoch(), mark.epoch(), after, limit + 1)
                .getFirst();
        List<Answers.Contact> page = Stream.of(found)
                .limit(limit)
                .map(contact -> new Answers.Contact(
                        contact.number(), Dates.shownAt(mark.stamp()).stampOfFaded(contact.date())))
                .toList();
        return new Answers.ContactPage(
                mark.stamp(),
                page,
                found.length > limit
                        ? mark.stamp() + "-" + page.getLast().subscriber() + "-" + watermarks.clusterTag()
                        : null);
    }
}

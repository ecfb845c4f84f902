package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.query.Answerer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The analysts' view of the store, and the rules for their edits. */
final class Inbox implements Alerts {
    private static final int MAX_REMEMBERED_EDITS = 200;
    private static final int MAX_NOTE_LENGTH = 2_000;
    private static final int MAX_LABEL_LENGTH = 200;

    /** Every event is kept for the readers that are behind. A ring's own growth makes at most two for each member. */
    private static final int MAX_CHANGES = 1_000;

    private final Scheduler scheduler;
    private final long stampErrorMillis;
    private final Membership membership;
    private final AlertStore store;
    private final Lifecycle lifecycle;

    private final Deliveries deliveries;
    private final Answerer answerer;
    private final LongSupplier scannedThrough;

    Inbox(
            Platform platform,
            Membership membership,
            AlertStore store,
            Lifecycle lifecycle,
            Deliveries deliveries,
            Answerer answerer,
            LongSupplier scannedThrough) {
        this.scheduler = platform.scheduler();
        this.stampErrorMillis = platform.tuning().alerts().stampErrorMillis;
        this.membership = membership;
        this.store = store;
        this.lifecycle = lifecycle;

        this.deliveries = deliveries;
        this.answerer = answerer;
        this.scannedThrough = scannedThrough;
    }

    @Override
    public Alerts.Page list(Filter filter, int limit, @Nullable String cursor) {
        Predicate<Summary> follows = cursor == null ? _ -> true : after(cursor);
        long watermark = answerer.watermark();
        return store.read(draft -> {
            Index index = draft.base();
            var found = index.highest(
                    follows.and(alert -> matches(filter, alert)),
                    filter.since(),
                    Math.clamp(limit + 1L, 1, Integer.MAX_VALUE));
            boolean hasMore = found.size() > limit;
            if (hasMore) {
                found.pollLastEntry();
            }
            Map<String, Long> counts = new LinkedHashMap<>();
            Stream.of(State.values()).forEach(state -> counts.put(state.id(), index.listedAs(state)));
            Map<String, State> verdicts = new TreeMap<>();
            found.forEach(
                    (alert, outgrown) -> outgrown.ifPresent(state -> verdicts.put(Long.toString(alert.id()), state)));
            return new Alerts.Page(
                    watermark,
                    shown(List.copyOf(found.keySet()), index),
                    hasMore ? cursorAt(found.lastKey()) : null,
                    counts,
                    verdicts);
        });
    }

    @Override
    public Feed feed(long after, int limit) {
        long scanned = scannedThrough.getAsLong();
        return store.read(draft -> {
            requireOwnPosition(after, draft.base().lastId());
            List<Summary> found = draft.base().after(after, limit);
            return new Feed(
                    shown(found, draft.base()),
                    Long.toString(found.isEmpty() ? after : found.getLast().id()),
                    scanned);
        });
    }

    @Override
    public Events events(long after, int limit) {
        return store.read(draft -> {
            requireOwnPosition(after, draft.base().lastPosition());
            return new Events(draft.base().events(after, limit));
        });
    }

    /** A restored cluster's positions lie far above the original's, which would skip every alert for such a reader. */
    private static void requireOwnPosition(long after, long last) {
        if (after > last) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE, "the position " + after + " is not this cluster's; start again from 0");
        }
    }

    @Override
    public Details get(long id) {
        long watermark = answerer.watermark();
        return store.read(draft -> details(find(draft, id), draft, watermark));
    }

    @Override
    public Details edit(long id, Edit edit, String author) {
        requireShort("a note", edit.note(), MAX_NOTE_LENGTH);
        requireShort("an owner", edit.owner(), MAX_LABEL_LENGTH);
        requireShort("an edit's id", edit.editId(), MAX_LABEL_LENGTH);
        // The store may work a change out again after a write whose reply was lost, so every edit needs a fingerprint.
        long fingerprint = edit.editId() == null ? scheduler.random().nextLong() : fingerprintOf(edit, author);
        long takenUpMillis = scheduler.monotonicMillis();
        long watermark = answerer.watermark();
        return store.change(draft -> {
            StoredAlert found = find(draft, id);
            if (!found.edits().contains(fingerprint) && (edit.note() != null || edit.owner() != null)) {
                requireNoErasureMissed(draft, takenUpMillis);
            }
            // A late note takes nothing away, but a late verdict or owner would replace a newer one.
            if (!found.edits().contains(fingerprint) && (edit.state() != null || edit.owner() != null)) {
                membership.peers().requireNotAbandoned(takenUpMillis);
            }
            StoredAlert alert = found.edits().contains(fingerprint) ? found : edited(found, edit, author, fingerprint);
            wholeOf(found, draft).ifPresent(whole -> draft.put(told(whole, found, alert)));
            draft.put(alert);
            return details(alert, draft, watermark);
        });
    }

    @Override
    public Details open(Case given, String author) {
        requireShort("a note", given.note(), MAX_NOTE_LENGTH);
        requireShort("an idempotency key", given.editId(), MAX_LABEL_LENGTH);
        if (membership.state().record().format() < Opening.FORMAT) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "cases need format " + Opening.FORMAT + "; run `tercet upgrade finalize` first");
        }
        Opening opening = Opening.of(given, author, scheduler.random()::nextLong);
        long takenUpMillis = scheduler.monotonicMillis();
        Answers.Group evidence =
                answerer.group(opening.members(), null, Moment.atLeast(opening.earliestEvidence(store.index())));
        return store.change(draft -> {
            StoredAlert alert = opening.findIn(draft).orElseGet(() -> {
                requireNoErasureMissed(draft, takenUpMillis);
                if (evidence.watermark() < opening.earliestEvidence(draft.base())) {
                    throw new TercetException(ErrorCode.NOT_READY, "a number was erased meanwhile; send this again");
                }
                return draft.add(
                        id -> opening.opened(id, evidence, membership.clock().nowMillis()));
            });
            return details(alert, draft, evidence.watermark());
        });
    }

    @Override
    public Numbers numbers(ListName list) {
        return new Numbers(store.index().lists().entries(list));
    }

    @Override
    public Numbers addAll(ListName list, List<Addition> additions, String author) {
        additions.forEach(addition -> requireShort("a note", addition.note(), MAX_LABEL_LENGTH));
        long now = membership.clock().nowMillis();
        long takenUpMillis = scheduler.monotonicMillis();
        return store.change(draft -> {
            List<Listed> before = draft.lists().entries(list);
            Numbers after = changeList(draft, list, entries -> {
                for (Addition one : additions) {
                    String note = Objects.requireNonNullElse(one.note(), "");
                    entries.merge(
                            one.subscriber(),
                            new Listed(one.subscriber(), author, now, note, one.threshold()),
                            (listed, given) -> withThreshold(
                                    merged(listed, given),
                                    given.threshold() == null ? listed.threshold() : given.threshold()));
                }
            });
            if (!after.numbers().equals(before)) {
                requireNoErasureMissed(draft, takenUpMillis);
                membership.peers().requireNotAbandoned(takenUpMillis);
            }
            return after;
        });
    }

    @Override
    public Numbers remove(ListName list, long number) {
        Runnable refusal = refusalOnceAbandoned();
        return store.change(draft -> {
            if (draft.lists().numbers(list).contains(number)) {
                refusal.run();
            }
            return changeList(draft, list, entries -> entries.remove(number));
        });
    }

    @Override
    public WebhookStatus webhook() {
        return deliveries.status();
    }

    @Override
    public WebhookStatus setWebhook(@Nullable Webhook webhook) {
        deliveries.sendTo(webhook, refusalOnceAbandoned());
        return deliveries.status();
    }

    @Override
    public void forget(List<Long> numbers, long stamp) {
        lifecycle.forget(
                numbers.stream().map(number -> new Erasure(number, stamp)).toList(), refusalOnceAbandoned());
    }

    /** For a change that would undo later ones if it were made after its sender has given up. */
    private Runnable refusalOnceAbandoned() {
        long takenUpMillis = scheduler.monotonicMillis();
        return () -> membership.peers().requireNotAbandoned(takenUpMillis);
    }

    private StoredAlert edited(StoredAlert alert, Edit edit, String author, long fingerprint) {
        Summary before = alert.summary();
        String oldOwner = Objects.requireNonNullElse(before.owner(), "");
        String owner = Objects.requireNonNullElse(edit.owner(), oldOwner);
        // A retry of an edit that did take the alert is no conflict.
        if (edit.ifOwner() != null && !edit.ifOwner().equals(oldOwner) && !oldOwner.equals(edit.owner())) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "this alert belongs to " + (oldOwner.isEmpty() ? "nobody" : oldOwner));
        }
        if (edit.ifState() != null && edit.ifState() != before.state()) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "this alert has been marked as " + before.state().id() + " meanwhile");
        }
        requireEvidenceAsSeen(alert, edit);
        long now = membership.clock().nowMillis();
        String text = edit.note();
        List<Note> added = text == null || text.isBlank() ? List.of() : List.of(new Note(author, now, text));
        List<Note> notes = withNotes(alert, added, "an alert").notes();
        State state = Objects.requireNonNullElse(edit.state(), before.state());
        List<Note> history = new ArrayList<>();
        if (!owner.equals(oldOwner)) {
            history.add(new Note(author, now, owner.isEmpty() ? "Released" : "Assigned to " + owner));
        }
        if (state != before.state()) {
            if (before.isClosed() && alert.changes().size() >= MAX_CHANGES) {
                throw new TercetException(
                        ErrorCode.CONFLICT, "this alert has had " + MAX_CHANGES + " events, so its verdict is final");
            }
            history.add(new Note(author, now, StoredAlert.markedAs(state)));
        }
        List<Long> edits = Stream.concat(Stream.of(fingerprint), alert.edits().stream())
                .limit(MAX_REMEMBERED_EDITS)
                .toList();
        return new StoredAlert(
                before.edited(state, owner.isEmpty() ? null : owner, now),
                alert.links(),
                notes,
                alert.historyWith(history),
                edits,
                alert.verdicts(),
                alert.changes(),
                alert.earlierSizes());
    }

    /** The alert that stands for this one's ring, if that is another, and has not expired. */
    private static Optional<StoredAlert> wholeOf(StoredAlert part, Draft draft) {
        return Optional.ofNullable(part.summary().partOf())
                .flatMap(draft::get)
                .map(whole -> wholeOf(whole, draft).orElse(whole));
    }

    /**
     * Makes sure that those who work on the whole miss no edit of a part. A note is copied to it. A verdict cannot be,
     * since its author has not seen all members, so a part may only be given the verdict that the whole has.
     */
    private static StoredAlert told(StoredAlert whole, StoredAlert before, StoredAlert after) {
        String name = "alert #" + whole.summary().id();
        State state = after.summary().state();
        if (after.summary().isClosed()
                && state != before.summary().state()
                && state != whole.summary().state()) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "this alert is now a part of " + name + ", so give the verdict there");
        }
        List<Note> added =
                after.notes().subList(before.notes().size(), after.notes().size());
        return withNotes(whole, after.passedOn(added), "this alert is now a part of " + name + ", which");
    }

    /** @param subject of the refusal's sentence */
    private static StoredAlert withNotes(StoredAlert alert, List<Note> more, String subject) {
        if (!more.isEmpty() && !alert.hasRoomFor(more)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    subject + " holds at most " + StoredAlert.MAX_NOTES + " notes, of " + StoredAlert.MAX_NOTES_BYTES
                            + " bytes together");
        }
        return alert.withNotes(more);
    }

    private static void requireEvidenceAsSeen(StoredAlert alert, Edit edit) {
        Integer edges = edit.ifEdges();
        List<Long> members = edit.ifMembers();
        if ((edges != null && edges != alert.links().size())
                || (members != null
                        && !Set.copyOf(members)
                                .equals(Set.copyOf(alert.summary().members())))) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "this alert's evidence has changed meanwhile; look at it again");
        } else if (edges != null && members == null && alert.earlierSizes().contains(edges)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "this alert had as many edges before an erasure, and they were others; look at it again, and send if_members too");
        }
    }

    /** It covers what the edit says, so that an id which is used again by mistake hides nothing. */
    static long fingerprintOf(Record edit, String author) {
        return PageName.hashOf(Json.write(List.of(author, edit)));
    }

    /** Listing a number again takes away nobody else's words. Each later reason is a line that names its author. */
    private static Listed merged(Listed listed, Listed given) {
        String line = "\n" + given.author() + ": " + given.note();
        if (given.note().isBlank()
                || (listed.note() + "\n").startsWith(given.note() + "\n")
                || (listed.note() + "\n").contains(line + "\n")) {
            return listed;
        }
        if (listed.note().isBlank()
                || (listed.author().equals(given.author()) && !listed.note().contains("\n"))) {
            return given;
        }
        if (listed.note().length() + line.length() > MAX_LABEL_LENGTH) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    listed.author() + " has listed " + listed.subscriber() + " already, and its notes hold at most "
                            + MAX_LABEL_LENGTH + " characters together");
        }
        return listed.withNote(listed.note() + line);
    }

    private static Listed withThreshold(Listed entry, @Nullable Integer threshold) {
        return new Listed(entry.subscriber(), entry.author(), entry.stamp(), entry.note(), threshold);
    }

    private static Numbers changeList(Draft draft, ListName list, Consumer<Map<Long, Listed>> change) {
        NavigableMap<Long, Listed> byNumber = new TreeMap<>();
        draft.lists().entries(list).forEach(entry -> byNumber.put(entry.subscriber(), entry));
        change.accept(byNumber);
        List<Listed> entries = List.copyOf(byNumber.values());
        if (entries.size() > MAX_LISTED) {
            throw new TercetException(ErrorCode.CONFLICT, "a list holds at most " + MAX_LISTED + " numbers");
        }
        draft.setLists(draft.lists().with(list, entries));
        return new Numbers(entries);
    }

    /**
     * What has waited in a paused node may name a number that has been erased since its sender gave up. The store soon
     * forgets which number that was, so any erasure is reason enough. A sender who still waits can send it again.
     */
    private void requireNoErasureMissed(Draft draft, long takenUpMillis) {
        membership.peers().pauseBefore(takenUpMillis).ifPresent(pausedAtMillis -> {
            long pausedAt = membership.clock().nowMillis() - (scheduler.monotonicMillis() - pausedAtMillis);
            if (draft.base().lastErasure() >= pausedAt - stampErrorMillis) {
                throw new TercetException(
                        ErrorCode.NOT_READY,
                        "this node has been paused, and a number was erased meanwhile; send the change to another"
                                + " node, or again in some seconds");
            }
        });
    }

    private static Details details(StoredAlert alert, Draft draft, long watermark) {
        return new Details(
                watermark,
                alert.summary().shown(draft.lists().numbers(ListName.WATCH)),
                Link.shown(alert.links(), Dates.shownAt(watermark)),
                alert.notes(),
                alert.history(),
                alert.verdicts().stream()
                        .map(verdict -> verdict.shown(alert.links(), Dates.shownAt(watermark)))
                        .toList());
    }

    private static List<Alert> shown(List<Summary> alerts, Index index) {
        Set<Long> watched = index.lists().numbers(ListName.WATCH);
        return alerts.stream().map(alert -> alert.shown(watched)).toList();
    }

    private static StoredAlert find(Draft draft, long id) {
        return draft.get(id).orElseThrow(() -> new TercetException(ErrorCode.NOT_FOUND, "there is no alert " + id));
    }

    private static boolean matches(Filter filter, Summary alert) {
        return (filter.member() == null || alert.members().contains(filter.member()))
                && alert.formed() >= filter.since()
                && (filter.states().isEmpty() || filter.states().contains(alert.state()))
                && (filter.owner() == null || filter.owner().equalsIgnoreCase(alert.owner()));
    }

    private static String cursorAt(Summary alert) {
        return tenths(alert) + "-" + alert.id();
    }

    private static Predicate<Summary> after(String cursor) {
        if (!cursor.matches("\\d{1,15}-\\d{1,15}")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one that an earlier page gave");
        }
        String[] fields = cursor.split("-", -1);
        long score = Long.parseLong(fields[0]);
        long id = Long.parseLong(fields[1]);
        return alert -> tenths(alert) < score || (tenths(alert) == score && alert.id() < id);
    }

    private static long tenths(Summary alert) {
        return Math.round(10 * alert.score());
    }

    private static void requireShort(String what, @Nullable String text, int maxLength) {
        if (text != null && text.length() > maxLength) {
            throw new TercetException(ErrorCode.BAD_REQUEST, what + " holds at most " + maxLength + " characters");
        }
    }
}

package dev.tercet.client;

import dev.tercet.api.Ingest;
import dev.tercet.api.Ingest.Receipt;
import dev.tercet.api.Moment;
import dev.tercet.api.Offsets;
import dev.tercet.api.Status;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cluster, reached through any of its nodes. Thread-safe. Calls block, and fail with a TercetException.
 *
 * <p>A question goes to the next node when one cannot answer it. It carries the highest watermark seen so far, so this
 * client never sees T go backward, even when no quorum is in reach and it falls back to {@code consistency=local}.
 *
 * <p>Batches go only to the site of the first node, because only the site that saved a batch recognises its retry.
 * Nodes whose site is not given are taken to be of one site.
 */
public final class TercetClient extends Requests {
    /** Such a page stays at the T of the first. A cursor with an encoded slash only names a share. */
    private static final Pattern LATER_PAGE = Pattern.compile("&cursor=(?!\\d+%2F)");

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

    /** A site recognises a resend for at least this long. It keeps each receipt for twice as long. */
    public static final Duration REMEMBERED = Duration.ofHours(1);

    /** A batch that has been tried for this long is looked up first. It may have been saved an hour before its first attempt. */
    private static final Duration LOOK_UP_AFTER = REMEMBERED.dividedBy(2);

    private final Rotation nodes;
    private final Rotation homeNodes;
    private final Duration timeout;
    private final AtomicLong highest;
    private final AttemptLimits limits;

    public TercetClient(List<NodeClient> nodes) {
        this(nodes, DEFAULT_TIMEOUT, new AtomicLong(), new AttemptLimits());
    }

    private TercetClient(List<NodeClient> nodes, Duration timeout, AtomicLong highest, AttemptLimits limits) {
        this.nodes = new Rotation(nodes);
        String home = nodes.getFirst().site();
        this.homeNodes = new Rotation(
                nodes.stream().filter(node -> Objects.equals(node.site(), home)).toList());
        this.timeout = timeout;
        this.highest = highest;
        this.limits = limits;
    }

    /** @param directory holds a cluster.json */
    public static TercetClient of(Path directory) {
        return new TercetClient(ClusterFile.read(directory).connect());
    }

    /** @param ca a PEM file of the certificates to trust, or null for the JDK's own */
    public static TercetClient of(List<URI> urls, @Nullable String token, @Nullable Path ca) {
        Transport transport = new Transport(token, ca);
        return new TercetClient(
                urls.stream().map(url -> new NodeClient(transport, url, null)).toList());
    }

    /** A client of one site's nodes alone. It shares this one's watermark. */
    public TercetClient atSite(String site) {
        List<NodeClient> there =
                nodes().stream().filter(node -> site.equals(node.site())).toList();
        if (there.isEmpty()) {
            throw new TercetException(ErrorCode.NOT_FOUND, "no node is known at a site named " + site);
        }
        return new TercetClient(there, timeout, highest, limits);
    }

    /** A client that stops retrying a call after this long. It shares this one's watermark. */
    public TercetClient withPatience(Duration timeout) {
        return new TercetClient(nodes(), timeout, highest, limits);
    }

    /** A client whose batches hold old records, and so raise no alerts. It shares this one's watermark. */
    public TercetClient forBackfill() {
        return new TercetClient(nodes().stream().map(NodeClient::forBackfill).toList(), timeout, highest, limits);
    }

    public List<NodeClient> nodes() {
        return nodes.all();
    }

    /** The site that takes this client's batches. */
    public String homeSite() {
        Status status = new TercetClient(homeNodes.all(), timeout, highest, limits).status();
        // A node that knows no agreed time gives its own, and a time that is ahead would never be corrected.
        if (status.heldBackBy() == null
                || status.heldBackBy().stream().noneMatch(cause -> cause.kind().equals("clock"))) {
            limits.heard(status.now());
        }
        return status.site();
    }

    /** The cluster's time. This machine's stands in for it until a batch is saved, or the {@link #homeSite} is asked. */
    public long now() {
        return limits.now();
    }

    Duration patience() {
        return timeout;
    }

    /** Look-ups at the site that takes this client's batches, with no retries. */
    HeldBatches.Site homeLookUps() {
        TercetClient home = new TercetClient(homeNodes.all(), Duration.ZERO, highest, limits);
        AtomicReference<@Nullable String> name =
                new AtomicReference<>(homeNodes.all().getFirst().site());
        return (producer, sequence, firstSent) -> {
            String site = Objects.requireNonNullElseGet(
                    name.get(), () -> home.status().site());
            name.set(site);
            return home.lookUp(site, producer, sequence, firstSent);
        };
    }

    /** The highest watermark seen, or 0. */
    public long watermark() {
        return highest.get();
    }

    /** Makes later answers at least as new as a watermark seen elsewhere, or as a batch's stamp. */
    public void advanceTo(long watermark) {
        highest.accumulateAndGet(watermark, Math::max);
    }

    public Receipt save(@Nullable String producer, long sequence, Edges records) {
        return save(producer, sequence, records, _ -> {});
    }

    /**
     * Sends a batch until it is acknowledged. Fails with IN_DOUBT if any attempt may have saved it, and otherwise with the
     * last refusal. Each attempt has a {@code not_after}, so that {@link #settle} can end the doubt. An interrupt
     * also ends it as IN_DOUBT, unless every attempt was refused, and the thread stays interrupted. However great the
     * patience, it ends so too once the site may have saved the batch and forgotten it.
     *
     * @param onRetry is told why, whenever an attempt is not acknowledged
     */
    public Receipt save(@Nullable String producer, long sequence, Edges records, Consumer<String> onRetry) {
        return save(producer, sequence, records, onRetry, Splitting.NEVER);
    }

    /** Whether the caller sends a batch in pieces, once it has failed with TOO_LARGE. */
    public enum Splitting {
        NEVER,
        /** Only if no attempt can have saved it whole. */
        IF_UNSAVED,
        /** Even if one may have. The caller must then rule that out itself. */
        ALWAYS
    }

    /** The same. If the caller can split it, a batch that the links are too narrow for fails at once, with TOO_LARGE. */
    public Receipt save(
            @Nullable String producer, long sequence, Edges records, Consumer<String> onRetry, Splitting splitting) {
        return save(producer, sequence, records, Ingest.ANY_TIME, onRetry, splitting);
    }

    /**
     * The same, for calls that were made at this time, in milliseconds since 1970. One that is over five minutes ago
     * needs a token with the role backfill or operator.
     */
    public Receipt save(
            @Nullable String producer,
            long sequence,
            Edges records,
            long calledAt,
            Consumer<String> onRetry,
            Splitting splitting) {
        byte[] packed = NodeClient.pack(records);
        return save(
                producer,
                sequence,
                (node, notAfter) -> node.send(producer, sequence, packed, notAfter, calledAt),
                onRetry,
                records.size() > 1 ? splitting : Splitting.NEVER);
    }

    /** The same, for calls of one time or several. Several need {@link Offsets#FORMAT}. */
    Receipt save(
            String producer,
            long sequence,
            Edges records,
            List<Offsets.Run> runs,
            Consumer<String> onRetry,
            Splitting splitting) {
        if (runs.size() == 1) {
            return save(producer, sequence, records, runs.getFirst().calledAt(), onRetry, splitting);
        }
        byte[] body = bodyOf(new Offsets.Head(null, runs), records);
        String described = NodeClient.naming(producer, sequence) + "&runs=true";
        return save(producer, sequence, (node, notAfter) -> node.send(described, body, notAfter), onRetry, splitting);
    }

    /**
     * The same, for a batch that moves {@link Offsets}. It fails with CONFLICT if they are not where it expects them, and
     * with TOO_LARGE if it should go in pieces. The first piece then finds out whether it was saved whole after all.
     *
     * @param latestStamp is asked before each attempt, and may fail
     */
    public Receipt save(Offsets.Head head, Edges records, LongSupplier latestStamp, Consumer<String> onRetry) {
        byte[] body = bodyOf(head, records);
        return save(
                null,
                0,
                (node, notAfter) -> node.send("&offsets=true", body, Math.min(notAfter, latestStamp.getAsLong())),
                onRetry,
                records.size() > 1 ? Splitting.ALWAYS : Splitting.NEVER);
    }

    private static byte[] bodyOf(Offsets.Head head, Edges records) {
        byte[] line = Json.write(head);
        byte[] packed = NodeClient.pack(records);
        return ByteBuffer.allocate(line.length + 1 + packed.length)
                .put(line)
                .put((byte) '\n')
                .put(packed)
                .array();
    }

    private interface Sending {
        Attempt to(NodeClient node, long notAfter);
    }

    private Receipt save(
            @Nullable String producer, long sequence, Sending sending, Consumer<String> onRetry, Splitting splitting) {
        AtomicBoolean mayBeSaved = new AtomicBoolean();
        try {
            return saveWithRetries(producer, sequence, sending, onRetry, splitting, mayBeSaved);
        } catch (CancellationException interrupted) {
            throw mayBeSaved.get() ? inDoubt(producer, sequence, "its thread was interrupted") : interrupted;
        }
    }

    /** @param mayBeSaved is kept true for as long as any attempt is without a refusal, however this call ends */
    private Receipt saveWithRetries(
            @Nullable String producer,
            long sequence,
            Sending sending,
            Consumer<String> onRetry,
            Splitting splitting,
            AtomicBoolean mayBeSaved) {
        Backoff backoff = new Backoff(timeout);
        boolean inDoubt = false;
        boolean beganByOwnClock = !limits.hasHeard();
        long began = limits.now();
        HeldBatches.Site home = homeLookUps();
        while (true) {
            NodeClient node = homeNodes.fromCurrent().getFirst();
            mayBeSaved.set(true);
            long firstSent = began;
            long lookUpFrom = began + LOOK_UP_AFTER.toMillis();
            Attempt attempt = limits.attempt(notAfter -> {
                // This machine's time stands still while it sleeps, and the cluster's does not.
                boolean isOld = notAfter > lookUpFrom || backoff.elapsed().compareTo(LOOK_UP_AFTER) > 0;
                Optional<Attempt> refusal = producer != null && isOld
                        ? unlessRemembered(home, producer, sequence, firstSent)
                        : Optional.empty();
                return refusal.orElseGet(() -> sending.to(node.among(homeNodes.all()), notAfter));
            });
            inDoubt |= attempt instanceof Attempt.Unknown;
            mayBeSaved.set(inDoubt);
            if (attempt instanceof Attempt.Acknowledged(long stamp, int saved)) {
                limits.heard(stamp);
                return new Receipt(stamp, saved);
            }
            onRetry.accept(
                    attempt instanceof Attempt.Refused refused
                            ? refused.detail()
                            : ((Attempt.Unknown) attempt).detail());
            homeNodes.moveOnFrom(node);
            if (attempt instanceof Attempt.Refused refused && refused.code() == ErrorCode.TOO_LATE) {
                learnTimeFrom(node);
                if (beganByOwnClock && !inDoubt) {
                    began = limits.now();
                }
            }
            if (attempt instanceof Attempt.Unknown(String detail)) {
                if (!backoff.pauseAfter(node, homeNodes, Duration.ZERO)) {
                    throw inDoubt(producer, sequence, detail);
                }
            } else if (attempt instanceof Attempt.Refused refused
                    && refused.isForItsSize()
                    && (splitting == Splitting.ALWAYS || (splitting == Splitting.IF_UNSAVED && !inDoubt))) {
                throw new TercetException(ErrorCode.TOO_LARGE, refused.detail());
            } else if (attempt instanceof Attempt.Refused refused
                    && !(refused.isTemporary() && backoff.pauseAfter(node, homeNodes, refused.retryAfter()))) {
                // A conflict shows that another batch holds the sequence, so no attempt of this one was saved.
                throw inDoubt && refused.code() != ErrorCode.CONFLICT
                        ? inDoubt(producer, sequence, refused.detail())
                        : new TercetException(refused.code(), refused.detail());
            }
        }
    }

    /**
     * A refusal for as long as the site cannot be asked whether it has the batch. Fails with IN_DOUBT if the site may have
     * forgotten it, since a resend would then get a new stamp, and could undo an erasure.
     */
    private Optional<Attempt> unlessRemembered(HeldBatches.Site site, String producer, long sequence, long firstSent) {
        try {
            var _ = site.lookUp(producer, sequence, firstSent);
            return Optional.empty();
        } catch (TercetException e) {
            if (e.code() == ErrorCode.HISTORY_GONE) {
                throw inDoubt(
                        producer,
                        sequence,
                        "its site no longer remembers that, and to send it again could undo an erasure");
            }
            return Optional.of(new Attempt.Refused(e.code().httpStatus(), e.code(), e.getMessage(), Duration.ZERO));
        }
    }

    private void learnTimeFrom(NodeClient node) {
        try {
            limits.heard(node.status().now());
        } catch (TercetException silent) {
            // The next node that finds the batch too late is asked in turn.
        }
    }

    private TercetException inDoubt(@Nullable String producer, long sequence, String detail) {
        String name = producer == null
                ? ""
                : " (producer " + producer + ", sequence " + sequence + ", not after " + limits.doubtfulThrough() + ")";
        return new TercetException(ErrorCode.IN_DOUBT, "the batch may have been saved: " + detail + name);
    }

    /** Asks the site that takes this client's batches. */
    public Offsets homeOffsetsIn(String topic) {
        return new TercetClient(homeNodes.all(), timeout, highest, limits).offsetsIn(topic);
    }

    @Override
    public Ingest.Fate lookUp(String site, String producer, long sequence, long firstSent) {
        return failingOver(node -> node.lookUp(site, producer, sequence, firstSent), null);
    }

    /** Like {@link #settle(String, String, long, long)}, for a batch whose {@link #save} by this client has failed. */
    public OptionalLong settle(String producer, long sequence) {
        return settle(homeSite(), producer, sequence, limits.firstAttempt(), limits.doubtfulThrough());
    }

    /**
     * Returns the batch's stamp, or nothing once no attempt with at most this {@code not_after} can save it any more,
     * whatever a proxy still holds. That takes up to 20 s after an attempt of this client, on top of its patience.
     */
    public OptionalLong settle(String site, String producer, long sequence, long notAfter) {
        return settle(site, producer, sequence, 0, notAfter);
    }

    private OptionalLong settle(String site, String producer, long sequence, long firstSent, long notAfter) {
        Backoff backoff = new Backoff(timeout.plus(AttemptLimits.LIFE));
        while (true) {
            switch (lookUp(site, producer, sequence, firstSent)) {
                case Ingest.Saved(long stamp) -> {
                    return OptionalLong.of(stamp);
                }
                case Ingest.Unsaved(long through) -> {
                    if (through >= notAfter) {
                        return OptionalLong.empty();
                    } else if (!backoff.pause(Duration.ZERO)) {
                        throw new TercetException(
                                ErrorCode.IN_DOUBT,
                                "the batch is not saved through " + through + ", but may still be until " + notAfter);
                    }
                }
            }
        }
    }

    /**
     * Follows T, and the given subscribers, across nodes and without gaps.
     *
     * @param after the watermark of the last event already seen, or 0 to start at the present
     */
    public Watch watch(List<Long> numbers, long after) {
        return new Watch(this, nodes, numbers, after, timeout);
    }

    @Override
    <T> T ask(String target, Moment moment, Class<T> type, ToLongFunction<T> watermark) {
        return ask(target, moment, type, watermark, TercetClient::isTemporary);
    }

    @Override
    <T extends Answer> T search(String target, Moment moment, Class<T> type) {
        return ask(target, moment, type, Answer::watermark, e -> isTemporary(e) && e.code() != ErrorCode.TOO_COSTLY);
    }

    private <T> T ask(
            String target,
            Moment moment,
            Class<T> type,
            ToLongFunction<T> watermark,
            Predicate<TercetException> mayPass) {
        long least = Math.max(moment.minWatermark(), LATER_PAGE.matcher(target).find() ? 0 : highest.get());
        Moment asked = new Moment(moment.local(), least, moment.at(), moment.timeoutMs());
        Moment local = new Moment(true, least, moment.at(), moment.timeoutMs());
        T answer = failingOver(
                node -> node.ask(target, asked, type, watermark),
                node -> node.ask(target, local, type, watermark),
                mayPass);
        advanceTo(watermark.applyAsLong(answer));
        return answer;
    }

    @Override
    <T> T get(String target, Class<T> type) {
        return failingOver(node -> node.get(target, type), null);
    }

    /** Each attempt says what it has seen, so that an abandoned one is refused once another change has been made. */
    @Override
    byte[] order(String path, byte[] json) {
        return change("POST", json, false, true, node -> havingSeen(node, path));
    }

    private static String havingSeen(NodeClient node, String target) {
        Integer version = node.identity().version();
        return version == null ? target : target + (target.contains("?") ? "&" : "?") + "seen_version=" + version;
    }

    @Override
    byte[] change(String method, String target, byte[] json) {
        // An abandoned attempt may be carried out later, and would then take later records or undo a later setting.
        boolean isErasure = target.startsWith("/v1/erasures?");
        boolean isSetting = method.equals("PUT");
        return change(method, json, isErasure || isSetting || target.startsWith("/v1/lists/"), !isErasure, node -> {
            if (isSetting) {
                requireQuorum(node);
            }
            return target.startsWith("/v1/retention?") ? havingSeen(node, target) : target;
        });
    }

    /** A setting that has failed for want of a quorum cannot be sent elsewhere, so it goes only to a node that has one. */
    private static void requireQuorum(NodeClient node) {
        try {
            node.tokens();
        } catch (TercetException e) {
            if (isTemporary(e)) {
                throw e;
            }
        }
    }

    /**
     * Fails with IN_DOUBT if any attempt may have been carried out.
     *
     * @param isInRegistry a write there can land although its node loses the quorum before it hears so
     */
    private byte[] change(
            String method,
            byte[] json,
            boolean isHarmfulTwice,
            boolean isInRegistry,
            Function<NodeClient, String> targetAt) {
        AtomicReference<TercetException> doubt = new AtomicReference<>();
        Function<NodeClient, Optional<byte[]>> attempt = node -> {
            node.requireLive();
            String target = targetAt.apply(node);
            try {
                return Optional.of(node.sendChange(method, target, json));
            } catch (TercetException e) {
                if (e.code().mayHaveLanded() || isInRegistry && e.code() == ErrorCode.NO_QUORUM) {
                    doubt.set(e);
                    if (isHarmfulTwice) {
                        return Optional.empty();
                    }
                }
                throw e;
            } catch (CancellationException interrupted) {
                doubt.set(new TercetException(ErrorCode.NO_REPLY, "its thread was interrupted"));
                return Optional.empty();
            }
        };
        try {
            return failingOver(attempt, null).orElseThrow(() -> Objects.requireNonNull(doubt.get()));
        } catch (TercetException | CancellationException e) {
            // A later refusal says nothing about an earlier attempt that got no reply.
            throw doubt.get() != null
                    ? new TercetException(
                            ErrorCode.IN_DOUBT, "the change may have been made, or may still be: " + e.getMessage())
                    : e;
        }
    }

    private <T> T failingOver(Function<NodeClient, T> call, @Nullable Function<NodeClient, T> fallback) {
        return failingOver(call, fallback, TercetClient::isTemporary);
    }

    /** @param fallback is tried at the nodes that have no quorum, after all the others have failed */
    private <T> T failingOver(
            Function<NodeClient, T> call,
            @Nullable Function<NodeClient, T> fallback,
            Predicate<TercetException> mayPass) {
        Backoff backoff = new Backoff(timeout);
        TercetException failure = null;
        Set<NodeClient> asked = new HashSet<>();
        int silences = 0;
        do {
            List<NodeClient> cutOff = new ArrayList<>();
            List<NodeClient> untried = nodes.fromCurrent();
            while (!untried.isEmpty()) {
                NodeClient node = untried.removeFirst();
                // However late it is, each node is asked once. While a second one was silent, all have been probed.
                boolean hadItsChance = !asked.add(node) || (silences >= 2 && node.isPaused());
                if (hadItsChance && !backoff.hasTimeFor(Duration.ZERO)) {
                    continue;
                }
                try {
                    T answer = call.apply(node.among(nodes.all()));
                    if (failure != null) {
                        nodes.moveTo(node);
                    }
                    return answer;
                } catch (TercetException e) {
                    failure = moreInformative(failure, e, mayPass);
                    if (e.code() == ErrorCode.NO_QUORUM) {
                        cutOff.add(node);
                        // Its whole site may be cut off, or only this node. So the rest of its site comes last.
                        untried.sort(Comparator.comparing(other -> Objects.equals(other.site(), node.site())));
                    }
                }
                silences += node.isPaused() ? 1 : 0;
                nodes.moveOnFrom(node);
            }
            for (NodeClient node : cutOff) {
                try {
                    if (fallback != null) {
                        return fallback.apply(node);
                    }
                } catch (TercetException e) {
                    failure = moreInformative(failure, e, mayPass);
                }
            }
        } while (backoff.pause(Duration.ZERO));
        throw Objects.requireNonNull(failure);
    }

    /** Throws a permanent failure at once. Of temporary ones, it prefers an error reply to a missing reply. */
    private static TercetException moreInformative(
            @Nullable TercetException earlier, TercetException latest, Predicate<TercetException> mayPass) {
        if (!mayPass.test(latest)) {
            throw latest;
        }
        return earlier != null && latest.code() == ErrorCode.NO_REPLY ? earlier : latest;
    }

    static boolean isTemporary(TercetException e) {
        return e.code().httpStatus() == 429 || e.code().httpStatus() >= 500;
    }
}

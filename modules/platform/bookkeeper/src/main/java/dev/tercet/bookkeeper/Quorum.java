package dev.tercet.bookkeeper;

import com.google.common.net.HostAndPort;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each request to the nearest voter that answers promptly. It always has a session with the nearest voter of all,
 * the home voter, and with the next, or is trying to open them. That is because a new session takes about five round trips,
 * just when a failover needs the registry. It dials the others only while the home voter is slow or down. All state
 * belongs to one thread.
 */
final class Quorum implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Quorum.class);
    /** Long enough to ride out an election. */
    private static final long DEADLINE_MILLIS = 5000;

    private static final int MAX_CALLS = 10_000;
    private static final long TICK_MILLIS = 25;
    /** Every 200 ms, since the home voter is near and usually back soon. */
    private static final int HOME_REDIAL_TICKS = 8;
    /** Every 800 ms, which leaves a distant voter a few round trips to answer. */
    private static final int AWAY_REDIAL_TICKS = 32;
    /** Sessions with the other voters stay open for 10 s, in case the home voter fails again. */
    private static final int AWAY_LINGER_TICKS = 400;

    /** The next voter after the home voter. While that one is well, it is dialled only as often as the others linger. */
    private static final int NEXT = 1;

    private record Call<T>(
            Function<Session, CompletableFuture<T>> request, boolean repeatable, CompletableFuture<T> result) {}

    private volatile List<InetSocketAddress> voters;
    private volatile LongPredicate isOurs = _ -> true;
    private final Optional<Password> password;
    private final Session[] sessions;
    private final long[] redialTick;
    private final Deque<Call<?>> unsent = new ArrayDeque<>();
    private final Semaphore room = new Semaphore(MAX_CALLS);
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("registry").daemon().factory());
    private long tick;
    private long homeTroubleTick;

    /** @param voters nearest first */
    Quorum(List<InetSocketAddress> voters, Optional<Password> password) {
        this.password = password;
        this.voters = voters;
        sessions = new Session[voters.size()];
        redialTick = new long[voters.size()];
        thread.scheduleWithFixedDelay(this::maintain, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    static List<InetSocketAddress> addresses(String connectString) {
        return Stream.of(connectString.split(","))
                .map(server -> HostAndPort.fromString(server.strip()).withDefaultPort(2181))
                .map(server -> InetSocketAddress.createUnresolved(server.getHost(), server.getPort()))
                .toList();
    }

    /** For the next time that each voter is dialled. There must be as many as before. */
    void readdress(List<InetSocketAddress> nearestFirst) {
        voters = nearestFirst;
    }

    /** From now on, nothing is sent to a voter that has another cluster's registry. */
    void keepTo(long cluster, Runnable onAnother) {
        isOurs = found -> {
            if (ClusterId.differ(cluster, found)) {
                onAnother.run();
            }
            return found == cluster;
        };
    }

    /** Gives up the session with this voter as if it had stalled. */
    void avoid(InetSocketAddress voter) {
        int index = voters.indexOf(voter);
        try {
            if (index >= 0) {
                thread.execute(() -> hangUp(index));
            }
        } catch (RejectedExecutionException closed) {
            // No session is left.
        }
    }

    /** For a request that may take effect twice: it is sent again if its session is lost. */
    <T> CompletableFuture<T> repeatable(Function<Session, CompletableFuture<T>> request) {
        return call(new Call<>(request, true, new CompletableFuture<>()));
    }

    <T> CompletableFuture<T> once(Function<Session, CompletableFuture<T>> request) {
        return call(new Call<>(request, false, new CompletableFuture<>()));
    }

    private <T> CompletableFuture<T> call(Call<T> call) {
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new TercetException(ErrorCode.NO_QUORUM, "too many requests are waiting for the registry"));
        }
        CompletableFuture<T> outcome = new CompletableFuture<>();
        call.result().orTimeout(DEADLINE_MILLIS, TimeUnit.MILLISECONDS).whenComplete((value, failure) -> {
            room.release();
            if (failure == null) {
                outcome.complete(value);
            } else {
                outcome.completeExceptionally(
                        new TercetException(ErrorCode.NO_QUORUM, "a majority of the sites did not answer"));
            }
        });
        enqueue(call);
        return outcome;
    }

    private void enqueue(Call<?> call) {
        try {
            thread.execute(() -> {
                unsent.add(call);
                sendAll();
            });
        } catch (RejectedExecutionException closed) {
            call.result().completeExceptionally(closed);
        }
    }

    private void sendAll() {
        Optional<Session> best = nearest(Session::isPrompt).or(() -> nearest(Session::isConnected));
        while (best.isPresent() && !unsent.isEmpty()) {
            send(best.get(), unsent.remove());
        }
    }

    private Optional<Session> nearest(Predicate<Session> usable) {
        return Stream.of(sessions).filter(Objects::nonNull).filter(usable).findFirst();
    }

    private <T> void send(Session session, Call<T> call) {
        if (call.result().isDone()) {
            return;
        }
        call.request().apply(session).whenComplete((value, failure) -> {
            if (failure == null) {
                call.result().complete(value);
            } else if (call.repeatable()) {
                enqueue(call);
            } else {
                call.result().completeExceptionally(failure);
            }
        });
    }

    private void maintain() {
        tick++;
        if (sessions[0] == null || !sessions[0].isPrompt()) {
            homeTroubleTick = tick;
        }
        for (int voter = 0; voter < sessions.length; voter++) {
            try {
                maintain(voter);
            } catch (RuntimeException e) {
                LOG.warn("Cannot dial the voter at {}", voters.get(voter), e);
            }
        }
        unsent.removeIf(call -> call.result().isDone());
        sendAll();
    }

    private void maintain(int voter) {
        boolean home = voter == 0;
        Session session = sessions[voter];
        if (session == null) {
            boolean isWanted =
                    home || homeTroubleTick == tick || (voter == NEXT && tick >= redialTick[voter] + AWAY_LINGER_TICKS);
            if (tick >= redialTick[voter] && isWanted) {
                redialTick[voter] = tick + (home ? HOME_REDIAL_TICKS : AWAY_REDIAL_TICKS);
                sessions[voter] = new Session(voters.get(voter), password, cluster -> isOurs.test(cluster));
            }
        } else if (session.isLost() || (voter > NEXT && tick - homeTroubleTick > AWAY_LINGER_TICKS)) {
            hangUp(voter);
        }
    }

    private void hangUp(int voter) {
        Session session = sessions[voter];
        sessions[voter] = null;
        if (session != null) {
            session.close();
        }
    }

    @Override
    public void close() {
        thread.close();
        Stream.of(sessions).filter(Objects::nonNull).forEach(Session::close);
    }
}

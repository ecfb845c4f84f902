package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.platform.HeapBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Authenticates each request, passes it to its endpoint, and turns every failure into a {@link Problem}. */
final class Router extends Handler.Abstract {
    private static final HttpFields SAFE_HEADERS = HttpFields.build()
            .put("Cache-Control", "no-store")
            .put("X-Content-Type-Options", "nosniff")
            .put("Referrer-Policy", "no-referrer")
            .asImmutable();
    private static final Route FILES = Route.open("/*", ConsoleFiles::serve);

    /** An analyst's token runs so many requests of one route at a time, unless the route has a quota of its own. */
    private static final int TURNS_PER_ANALYST = 4;

    private final List<Route> routes;
    private final Gate gate;
    private final AuditCounts audit;
    private final Metrics metrics;
    private final Connections connections;
    private final Limits limits;
    private final Exchange.Heap heap;

    /** Each route has its own, so that requests which wait for a quorum do not hold up those for the status. */
    private final IdentityHashMap<Route, TurnQuota> turns = new IdentityHashMap<>();

    Router(List<Route> routes, Gate gate, AuditCounts audit, Metrics metrics, Connections connections, Limits limits) {
        this.routes = routes;
        this.gate = gate;
        this.audit = audit;
        this.metrics = metrics;
        this.connections = connections;
        this.limits = limits;
        Quota replies = metrics.quota("replies", limits.replyBytes(), HeapBudget.Use.ANSWERS);
        this.heap = new Exchange.Heap(
                metrics.quota("bodies", limits.replyBytes(), HeapBudget.Use.ANSWERS),
                replies,
                new RepliesToStrangers(replies));
        Quota others = metrics.quota("other requests", limits.connections());
        routes.stream()
                .filter(route -> !route.hasOwnQuota())
                .forEach(route ->
                        turns.put(route, new TurnQuota("requests for " + route.template(), others, TURNS_PER_ANALYST)));
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        long startNanos = System.nanoTime();
        // Only reads and writes time out. An endpoint that waits has a deadline of its own.
        request.addIdleTimeoutListener(_ -> false);
        response.getHeaders().add(SAFE_HEADERS);
        Body body = new Body(request, limits.timeoutMs());
        Exchange exchange = new Exchange(request, response, body, heap);
        String[] segments = exchange.path().split("/", -1);
        Route route = routes.stream()
                .filter(candidate -> candidate.matches(segments))
                .max(Comparator.comparing(candidate -> candidate.method().equals(exchange.method())))
                .orElse(FILES);
        body.limitTo(route.maxBodyBytes());
        try (exchange;
                Connections.Client client = connections.begin(request)) {
            serve(route, segments, exchange, client);
            body.release();
        } catch (IOException clientGone) {
            callback.failed(new Request.Handler.AbortException(clientGone));
            return true;
        }
        metrics.served(route.template(), response.getStatus(), System.nanoTime() - startNanos);
        callback.succeeded();
        return true;
    }

    /** Answers the requests that Jetty rejects before they have a route. */
    static boolean reject(Request request, Response response, Callback callback) {
        int status = response.getStatus();
        ErrorCode code = switch (status) {
            case 413, 414, 431 -> ErrorCode.TOO_LARGE;
            case 500 -> ErrorCode.INTERNAL;
            default -> ErrorCode.BAD_REQUEST;
        };
        Problem problem = Problem.of(
                status, code, status == 500 ? "the request failed unexpectedly" : "the request is not acceptable HTTP");
        response.getHeaders().put("Content-Type", Problem.MEDIA_TYPE);
        // The path may be unreadable, so this may have been a batch, and the reply gives an outcome.
        response.write(true, ByteBuffer.wrap(Json.write(problem.withOutcome(status == 500))), callback);
        return true;
    }

    private void serve(Route route, String[] segments, Exchange exchange, Connections.Client client)
            throws IOException {
        if (route != FILES && !route.method().equals(exchange.method())) {
            String allowed = routes.stream()
                    .filter(other -> other.template().equals(route.template()))
                    .map(Route::method)
                    .collect(Collectors.joining(", "));
            exchange.setHeader("Allow", allowed);
            fail(route, exchange, Problem.of(405, ErrorCode.BAD_REQUEST, route.template() + " takes " + allowed));
            return;
        }
        try {
            if (route.needsToken()) {
                exchange.identify(gate.identify(exchange));
                gate.authorize(exchange.token(), route.roles());
                client.belongsTo(exchange.token().id());
                exchange.keepChecking(() -> gate.authorize(gate.identify(exchange), route.roles()));
            }
            exchange.readParameters(route.values(segments));
            // An unknown path is a 404 whatever its query, so files check their own.
            if (route != FILES) {
                exchange.parameters().requireOnly(route.parameters());
            }
            serveInTurn(route, exchange);
        } catch (RuntimeException e) {
            fail(route, exchange, Problem.of(e));
        }
    }

    private void serveInTurn(Route route, Exchange exchange) throws IOException {
        TurnQuota quota = turns.get(route);
        if (quota == null) {
            route.endpoint().serve(exchange);
        } else {
            quota.run(exchange, 1, limits.timeoutMs(), () -> {
                route.endpoint().serve(exchange);
                return true;
            });
        }
    }

    private void fail(Route route, Exchange exchange, Problem problem) throws IOException {
        if (problem.status() == 401
                || problem.status() == 403
                || problem.code().equals(ErrorCode.QUOTA_EXCEEDED.id())) {
            audit.denied(exchange.tokenIfKnown(), exchange.client(), problem.code(), route.template());
        }
        if (route.template().equals(IngestEndpoints.EDGES) || PrivacyEndpoints.erases(route)) {
            problem = problem.withOutcome(exchange.mayBeSaved());
            metrics.notAcknowledged(problem);
        }
        exchange.fail(problem);
    }
}

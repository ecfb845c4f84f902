package dev.tercet.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.api.Operations;
import dev.tercet.api.Replan;
import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Status, health, and the changes that operators make. */
final class OperatorEndpoints {
    private static final int MAX_TOPOLOGY_BYTES = 1 << 20;
    private static final int MAX_KEY_BYTES = 1 << 10;
    static final String SEEN = "seen_version";
    private static final Logger LOG = LoggerFactory.getLogger(OperatorEndpoints.class);

    private final Operations operations;
    private final RecentStatus status;
    private final Gate gate;
    private final AuditLog audit;
    private final Metrics metrics;

    OperatorEndpoints(Operations operations, RecentStatus status, Gate gate, AuditLog audit, Metrics metrics) {
        this.operations = operations;
        this.status = status;
        this.gate = gate;
        this.audit = audit;
        this.metrics = metrics;
    }

    List<Route> routes() {
        return List.of(
                Route.get("/v1/status", this::status, Role.values()),
                Route.get("/v1/cluster", exchange -> exchange.reply(operations.identity()), Role.values()),
                Route.post("/v1/sites/{site}/retire", this::retire).taking(SEEN),
                Route.post("/v1/sites/{site}/restore", this::restore).taking(SEEN),
                Route.post("/v1/replan", this::replan).taking(SEEN).reading(MAX_TOPOLOGY_BYTES),
                Route.post("/v1/replan/preview", this::preview).reading(MAX_TOPOLOGY_BYTES),
                Route.post("/v1/triples", this::reassign).taking(SEEN).reading(MAX_TOPOLOGY_BYTES),
                Route.post("/v1/triples/cancel", this::cancelReassignment).taking(SEEN),
                Route.post("/v1/sites/{site}/regions/{region}", this::moveRegion)
                        .taking(SEEN),
                Route.get("/v1/upgrade", exchange -> exchange.reply(operations.releases())),
                Route.post("/v1/upgrade/{format}/finalize", this::raiseFormat),
                Route.post("/v1/draft-keys/{folder}", this::keepDraftKey).reading(MAX_KEY_BYTES),
                Route.post("/v1/dispute/end", this::endDispute),
                Route.post("/v1/sites/{site}/lanes/{lane}/accept-loss", this::acceptLoss),
                Route.open("/livez", exchange -> exchange.reply(Map.of("live", true))),
                Route.open("/readyz", this::ready),
                Route.open("/metrics", this::metrics),
                Route.open("/openapi.json", OperatorEndpoints::openApi));
    }

    /** Working out the status holds up the protocol for a moment, so only operators get a new one for each request. */
    private void status(Exchange exchange) throws IOException {
        exchange.reply(
                exchange.token().role() == Role.OPERATOR
                        ? operations.status()
                        : status.get().orElseGet(operations::status));
    }

    private void keepDraftKey(Exchange exchange) throws IOException {
        String folder = exchange.parameters().name("folder");
        String key = keyIn(exchange.json());
        if (!folder.matches("[\\w-]{1,64}") || !key.matches("[0-9a-f]{64}")) {
            throw Parameters.bad("give a folder's name of up to 64 letters, and JSON with a key of 64 hex digits");
        }
        exchange.reply(new Operations.DraftKey(operations.keepDraftKey(folder, key)));
    }

    private static String keyIn(byte[] json) {
        try {
            return Objects.requireNonNull(
                    Json.read(json, Operations.DraftKey.class).key());
        } catch (RuntimeException malformed) {
            return "";
        }
    }

    private void metrics(Exchange exchange) throws IOException {
        exchange.replyToStranger(Metrics.MEDIA_TYPE, gate.beforeSignIn(exchange, metrics::scrape));
    }

    private void retire(Exchange exchange) throws IOException {
        String site = exchange.parameters().name("site");
        note(exchange, "retire", site);
        orders(exchange).retire(site);
        exchange.reply(Map.of("site", site, "retired", true));
    }

    private void restore(Exchange exchange) throws IOException {
        String site = exchange.parameters().name("site");
        note(exchange, "restore", site);
        orders(exchange).restore(site);
        exchange.reply(Map.of("site", site, "retired", false));
    }

    private void replan(Exchange exchange) throws IOException {
        byte[] json = exchange.json();
        Topology topology = json.length == 0 ? null : TopologyFile.parse(json);
        note(exchange, "replan", topology == null ? "the present topology" : "a new topology");
        exchange.reply(Map.of("moves", orders(exchange).replan(topology)));
    }

    private void preview(Exchange exchange) throws IOException {
        record Request(
                @Nullable ObjectNode topology,
                boolean keepsTriples,
                boolean cancels,
                @Nullable Map<String, String> owners) {}
        byte[] json = exchange.json();
        Request asked;
        try {
            asked = json.length == 0
                    ? new Request(null, false, false, null)
                    : Objects.requireNonNull(Json.read(json, Request.class));
        } catch (RuntimeException malformed) {
            throw Parameters.bad(
                    "the body must be empty, or JSON with one of topology, keeps_triples, cancels and owners");
        }
        if (asked.owners != null && asked.owners.containsValue(null)) {
            throw Parameters.bad("each of the owners must name a duty");
        }
        Topology topology = asked.topology == null ? null : TopologyFile.parse(Json.write(asked.topology));
        exchange.reply(operations.preview(new Replan(topology, asked.keepsTriples, asked.cancels, asked.owners)));
    }

    private void reassign(Exchange exchange) throws IOException {
        Map<String, String> owners = ownersIn(exchange.json());
        note(exchange, "reassign", owners.isEmpty() ? "the triples" : owners.size() + " triples");
        exchange.reply(Map.of("moves", orders(exchange).reassign(owners)));
    }

    private static Map<String, String> ownersIn(byte[] json) {
        record Request(@Nullable Map<String, String> owners) {}
        try {
            Request request = json.length == 0 ? new Request(Map.of()) : Json.read(json, Request.class);
            return Map.copyOf(Objects.requireNonNull(request.owners));
        } catch (RuntimeException malformed) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "the body must be empty, or like {\"owners\": {\"a,a,b\": \"b\"}}");
        }
    }

    private void cancelReassignment(Exchange exchange) throws IOException {
        note(exchange, "cancel-reassignment", "the triples");
        exchange.reply(Map.of("moves", orders(exchange).cancelReassignment()));
    }

    private void moveRegion(Exchange exchange) throws IOException {
        String site = exchange.parameters().name("site");
        String region = exchange.parameters().name("region");
        note(exchange, "move-region", region + " to " + site);
        exchange.reply(Map.of("moves", orders(exchange).moveRegion(region, site)));
    }

    private void raiseFormat(Exchange exchange) throws IOException {
        int format = (int) exchange.parameters().integer("format", 1, Integer.MAX_VALUE);
        note(exchange, "finalize", "format " + format);
        operations.raiseFormat(format);
        exchange.reply(Map.of("finalized", true));
    }

    private void endDispute(Exchange exchange) throws IOException {
        note(exchange, "end-dispute", "the tallies");
        operations.endDispute();
        exchange.reply(Map.of("disputed", false));
    }

    private void acceptLoss(Exchange exchange) throws IOException {
        String site = exchange.parameters().name("site");
        int lane = (int) exchange.parameters().integer("lane", 0, Integer.MAX_VALUE);
        note(exchange, "accept-loss", site + "/" + lane);
        exchange.reply(operations.acceptLoss(site, lane));
    }

    private void ready(Exchange exchange) throws IOException {
        if (!status.isReady()) {
            throw new TercetException(ErrorCode.NOT_READY, "this node is joining the cluster, catching up or stopping");
        }
        exchange.reply(Map.of("ready", true));
    }

    private static void openApi(Exchange exchange) throws IOException {
        try (InputStream in = OperatorEndpoints.class.getResourceAsStream("openapi.json")) {
            exchange.replyToStranger(Exchange.JSON, in.readAllBytes());
        }
    }

    private Operations orders(Exchange exchange) {
        return operations.havingSeen(seenVersion(exchange));
    }

    static int seenVersion(Exchange exchange) {
        Parameters given = exchange.parameters();
        return given.has(SEEN) ? (int) given.integer(SEEN, 0, Integer.MAX_VALUE) : Operations.ANY_VERSION;
    }

    private void note(Exchange exchange, String action, String subject) {
        audit.record(exchange.token(), exchange.client(), action, subject);
        LOG.info("{} asks to {}: {}", exchange.token().name(), action, subject);
    }
}

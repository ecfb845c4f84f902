package dev.tercet.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.api.Alerts;
import dev.tercet.api.Alerts.ListName;
import dev.tercet.api.Answers;
import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.reading.NumberingPlan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Alerts, the analysts' lists of numbers, and the webhook. */
final class AlertEndpoints {
    private static final int PAGE = 50;
    private static final int MAX_BODY_BYTES = 16 << 10;

    /** A whole list, with a note of 200 characters for each number. */
    private static final int MAX_LIST_BYTES = 3 << 20;

    /** A turn lasts until the reply is written, because that may be a list of 12 MB, even after a change. */
    private static final int TURNS_PER_ANALYST = 4;

    private static final String ALERT = "/v1/alerts/{id}";
    private static final String WEBHOOK = "/v1/alert-webhook";

    private static final String IF_EDGES = "if_edges";
    private static final String THRESHOLD = "threshold";
    private static final Set<String> NUMERIC_FIELDS = Set.of(IF_EDGES, THRESHOLD);

    /** An edit as the audit log has it. A note's text is left out, since no erasure would reach it there. */
    private record Edited(
            String alert,
            Alerts.@Nullable State state,
            @Nullable String owner,
            boolean note) {}

    private interface Call {
        Object serve(Exchange exchange, Parameters given) throws IOException;
    }

    private final Alerts alerts;
    private final OtherSpellings spellings;
    private final AuditLog audit;
    private final TurnQuota requests;
    private final long waitMs;

    AlertEndpoints(Alerts alerts, OtherSpellings spellings, AuditLog audit, Metrics metrics, Limits limits) {
        this.alerts = alerts;
        this.spellings = spellings;
        this.audit = audit;
        this.requests =
                new TurnQuota("requests about alerts", metrics.quota("alerts", limits.questions()), TURNS_PER_ANALYST);
        this.waitMs = limits.timeoutMs();
    }

    List<Route> routes() {
        List<Route> routes = new ArrayList<>(List.of(
                route("GET", "/v1/alerts", this::list, Role.ANALYST)
                        .taking("since", "state", "owner", "number", "limit", "cursor"),
                route("POST", "/v1/alerts", this::open, Role.ANALYST).reading(MAX_BODY_BYTES),
                route("GET", "/v1/alert-feed", this::feed, Role.ANALYST).taking("after", "limit"),
                route("GET", "/v1/alert-events", this::events, Role.ANALYST).taking("after", "limit"),
                route("GET", ALERT, (exchange, given) -> shown(exchange, alerts.get(given.alert("id"))), Role.ANALYST),
                route("PATCH", ALERT, this::edit, Role.ANALYST).reading(MAX_BODY_BYTES),
                route("GET", WEBHOOK, (_, _) -> alerts.webhook()),
                route("PUT", WEBHOOK, this::setWebhook).reading(MAX_BODY_BYTES)));
        for (ListName list : ListName.values()) {
            String path = "/v1/lists/" + id(list);
            routes.add(route("GET", path, (exchange, _) -> shown(exchange, alerts.numbers(list)), Role.ANALYST));
            routes.add(route("POST", path, (exchange, _) -> addAll(exchange, list), Role.ANALYST)
                    .reading(MAX_LIST_BYTES));
            routes.add(route("PUT", path + "/{number}", (exchange, _) -> add(exchange, list), Role.ANALYST)
                    .reading(MAX_BODY_BYTES));
            routes.add(route("DELETE", path + "/{number}", (exchange, _) -> remove(exchange, list), Role.ANALYST));
        }
        return routes;
    }

    private Route route(String method, String template, Call call, Role... roles) {
        Route.Endpoint inTurn = exchange -> requests.run(exchange, 1, waitMs, () -> {
            exchange.reply(call.serve(exchange, exchange.parameters()));
            return true;
        });
        return Route.of(method, template, inTurn, roles).withOwnQuota();
    }

    private Object list(Exchange exchange, Parameters given) {
        String states = emptyAsNull(given.text("state"));
        Alerts.Filter filter = new Alerts.Filter(
                emptyAsNull(given.text("since")) == null ? 0 : given.integer("since", 0, Long.MAX_VALUE),
                states == null
                        ? Set.of()
                        : Stream.of(states.split(",", -1))
                                .map(AlertEndpoints::state)
                                .collect(Collectors.toSet()),
                emptyAsNull(given.text("owner")),
                given.has("number") ? given.subscriber("number") : null);
        if (filter.member() != null) {
            // That a number has no alert says something about it too.
            audit.lookUp(exchange.token(), exchange.client(), "alerts", List.of(filter.member()));
            spellings.requireNoneMissed(List.of(filter.member()));
        }
        Alerts.Page page = alerts.list(filter, limit(given), emptyAsNull(given.text("cursor")));
        record(exchange, page.alerts());
        return page;
    }

    private Object feed(Exchange exchange, Parameters given) {
        Alerts.Feed feed = alerts.feed(after(given), limit(given));
        record(exchange, feed.alerts());
        return feed;
    }

    private Object events(Exchange exchange, Parameters given) {
        Alerts.Events found = alerts.events(after(given), limit(given));
        record(exchange, found.events().stream().map(Alerts.Event::alert).toList());
        return found;
    }

    private static long after(Parameters given) {
        return given.has("after") ? given.integer("after", 0, Long.MAX_VALUE) : 0;
    }

    private Object edit(Exchange exchange, Parameters given) throws IOException {
        long id = given.alert("id");
        JsonNode body = body(exchange);
        if (body instanceof ObjectNode object && object.path("if_members").isArray()) {
            object.put(
                    "if_members",
                    object.get("if_members").valueStream().map(String::valueOf).collect(Collectors.joining(",")));
        }
        Map<String, String> fields =
                fields(body, "state", "owner", "note", "if_owner", "if_state", IF_EDGES, "if_members", "edit_id");
        String state = fields.get("state");
        String ifState = fields.get("if_state");
        String ifEdges = fields.get(IF_EDGES);
        String ifMembers = fields.get("if_members");
        Alerts.Edit edit = new Alerts.Edit(
                state == null ? null : state(state),
                fields.get("owner"),
                fields.get("note"),
                fields.get("if_owner"),
                ifState == null ? null : state(ifState),
                ifEdges == null ? null : (int) Parameters.parse(IF_EDGES, ifEdges, 0, Integer.MAX_VALUE),
                emptyAsNull(fields.get("edit_id")),
                ifMembers == null
                        ? null
                        : Stream.of(ifMembers.split(","))
                                .filter(member -> !member.isEmpty())
                                .map(member -> Parameters.parse("if_members", member.strip(), 1, Long.MAX_VALUE))
                                .toList());
        Edited edited = new Edited(Long.toString(id), edit.state(), edit.owner(), edit.note() != null);
        audit.recordWithinQuota(exchange.token(), exchange.client(), "edit alert", edited);
        return shown(exchange, alerts.edit(id, edit, exchange.token().name()));
    }

    private Object open(Exchange exchange, Parameters given) throws IOException {
        JsonNode body = body(exchange);
        List<Long> members =
                take(body, "members").stream().map(AlertEndpoints::subscriber).toList();
        Map<String, String> fields = fields(body, "members", "note", "edit_id");
        String key = emptyAsNull(fields.getOrDefault("edit_id", exchange.header("Idempotency-Key")));
        audit.recordWithinQuota(exchange.token(), exchange.client(), "open case", members);
        spellings.requireSaved(members);
        return shown(
                exchange,
                alerts.open(
                        new Alerts.Case(members, fields.get("note"), key),
                        exchange.token().name()));
    }

    private Object add(Exchange exchange, ListName list) throws IOException {
        long number = exchange.parameters().subscriber("number");
        return add(exchange, list, List.of(addition(list, number, body(exchange))));
    }

    private Object addAll(Exchange exchange, ListName list) throws IOException {
        JsonNode body = body(exchange);
        List<JsonNode> entries = take(body, "numbers");
        if (!body.isEmpty() || entries.size() > Alerts.MAX_LISTED) {
            throw Parameters.bad("the body must have only numbers, and at most " + Alerts.MAX_LISTED);
        }
        return add(
                exchange,
                list,
                entries.stream()
                        .map(entry -> entry instanceof ObjectNode object
                                ? addition(list, subscriber(object.remove("subscriber")), object)
                                : new Alerts.Addition(subscriber(entry), null, null))
                        .toList());
    }

    private Object add(Exchange exchange, ListName list, List<Alerts.Addition> additions) {
        List<Long> numbers = additions.stream().map(Alerts.Addition::subscriber).toList();
        audit.recordWithinQuota(exchange.token(), exchange.client(), "add to " + id(list), numbers);
        spellings.requireSaved(numbers);
        return shown(exchange, alerts.addAll(list, additions, exchange.token().name()));
    }

    private static Alerts.Addition addition(ListName list, long number, JsonNode about) {
        Map<String, String> fields = list == ListName.WATCH ? fields(about, "note", THRESHOLD) : fields(about, "note");
        String text = fields.get(THRESHOLD);
        Integer threshold = text == null ? null : (int) Parameters.parse(THRESHOLD, text, 1, Integer.MAX_VALUE);
        return new Alerts.Addition(number, fields.get("note"), threshold);
    }

    private Object remove(Exchange exchange, ListName list) {
        long number = exchange.parameters().subscriber("number");
        audit.recordWithinQuota(exchange.token(), exchange.client(), "remove from " + id(list), List.of(number));
        long saved = NumberingPlan.saved(number);
        if (saved != number && isListed(list, saved) && !isListed(list, number)) {
            OtherSpellings.refuse(List.of(number), "nothing was removed, because the list has another spelling");
        }
        return shown(exchange, alerts.remove(list, number));
    }

    private boolean isListed(ListName list, long number) {
        return alerts.numbers(list).numbers().stream().anyMatch(entry -> entry.subscriber() == number);
    }

    private Object setWebhook(Exchange exchange, Parameters given) throws IOException {
        Map<String, String> fields = fields(exchange, "url", "console");
        String url = address(fields, "url");
        Alerts.Webhook webhook = url == null ? null : new Alerts.Webhook(url, address(fields, "console"));
        audit.record(exchange.token(), exchange.client(), "webhook", url == null ? "removed" : "set");
        return alerts.setWebhook(webhook);
    }

    private Alerts.Details shown(Exchange exchange, Alerts.Details details) {
        record(exchange, List.of(details.alert()));
        return details;
    }

    private Alerts.Numbers shown(Exchange exchange, Alerts.Numbers list) {
        recordShown(
                exchange,
                "lists",
                list.numbers().stream().map(Alerts.Listed::subscriber).toList());
        return list;
    }

    private void record(Exchange exchange, List<Alerts.Alert> shown) {
        recordShown(
                exchange,
                "alerts",
                shown.stream().flatMap(alert -> alert.members().stream()).toList());
    }

    /** The reply to a change is recorded when that has been made, so it must not end as a refusal. */
    private void recordShown(Exchange exchange, String action, List<Long> numbers) {
        if (exchange.method().equals("GET")) {
            audit.lookUp(exchange.token(), exchange.client(), action, numbers);
            return;
        }
        try {
            audit.lookUpWhateverTheQuota(exchange.token(), exchange.client(), action, numbers);
        } catch (TercetException unrecorded) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT, "the change is saved, but cannot be shown: " + unrecorded.getMessage());
        }
    }

    private static JsonNode body(Exchange exchange) throws IOException {
        byte[] json = exchange.json();
        try {
            return json.length == 0 ? Json.MAPPER.createObjectNode() : Json.MAPPER.readTree(json);
        } catch (IOException e) {
            throw Parameters.bad("the body is not JSON");
        }
    }

    /** Takes an array out of an object. */
    private static List<JsonNode> take(JsonNode body, String name) {
        if (!(body instanceof ObjectNode object)
                || !object.path(name).isArray()
                || object.path(name).isEmpty()) {
            throw Parameters.bad("the body must be an object with " + name + ", as an array that is not empty");
        }
        return object.remove(name).valueStream().toList();
    }

    /** An integer is taken as it is, and a text as people write a telephone number. */
    private static long subscriber(@Nullable JsonNode value) {
        if (value == null || !value.isTextual()) {
            return Parameters.parse("each subscriber", String.valueOf(value), 1, Numbers.MAX);
        }
        return WrittenNumber.readWithoutDoubt(value.asText());
    }

    private static Map<String, String> fields(Exchange exchange, String... known) throws IOException {
        return fields(body(exchange), known);
    }

    /** Reads a JSON object of strings, in which null stands for the empty string. A misspelt name is refused. */
    private static Map<String, String> fields(JsonNode object, String... known) {
        Map<String, String> fields = new HashMap<>();
        object.properties().stream()
                .filter(field -> List.of(known).contains(field.getKey()))
                .filter(field -> field.getValue().isTextual()
                        || field.getValue().isNull()
                        || NUMERIC_FIELDS.contains(field.getKey()))
                .forEach(field -> fields.put(field.getKey(), field.getValue().asText("")));
        if (!object.isObject() || fields.size() < object.size()) {
            throw Parameters.bad(
                    "the body must be an object whose fields are strings, of: " + String.join(", ", known));
        }
        if (!fields.values().stream().allMatch(StandardCharsets.UTF_8.newEncoder()::canEncode)) {
            throw Parameters.bad("the body has half of a surrogate pair");
        }
        return fields;
    }

    private static @Nullable String address(Map<String, String> fields, String name) {
        String text = emptyAsNull(fields.get(name));
        if (text != null && !text.matches("https?://[^\\s/]+\\S*")) {
            throw Parameters.bad(name + " must be an http or https address");
        }
        return text;
    }

    private static Alerts.State state(String text) {
        return Stream.of(Alerts.State.values())
                .filter(state -> state.id().equals(text))
                .findFirst()
                .orElseThrow(() -> Parameters.bad("state must be new, open, fraud or benign"));
    }

    private static String id(ListName list) {
        return list.name().toLowerCase(Locale.ROOT);
    }

    private static int limit(Parameters given) {
        return Math.min(given.count("limit", PAGE, Integer.MAX_VALUE), Answers.MAX_LIMIT);
    }

    private static @Nullable String emptyAsNull(@Nullable String text) {
        return text == null || text.isEmpty() ? null : text;
    }
}

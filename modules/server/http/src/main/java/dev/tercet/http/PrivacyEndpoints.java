package dev.tercet.http;

import dev.tercet.api.Alerts;
import dev.tercet.api.Privacy;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Erasure and retention. It is for operators, but a producer may ask what it needs so as not to undo an erasure. */
record PrivacyEndpoints(Privacy privacy, Alerts alerts, OtherSpellings spellings, AuditLog audit) {
    private static final String SUBSCRIBER = "/v1/subscribers/{number}";
    private static final String ERASURES = "/v1/erasures";
    private static final String RETENTION = "/v1/retention";
    private static final String SECONDS = "retention_s";

    List<Route> routes() {
        return List.of(
                Route.of(
                        "DELETE",
                        SUBSCRIBER,
                        exchange ->
                                erase(exchange, List.of(exchange.parameters().subscriber("number")))),
                Route.post(
                                ERASURES,
                                exchange ->
                                        erase(exchange, exchange.parameters().subscribers("numbers")))
                        .taking("numbers"),
                Route.get(ERASURES, this::list).taking("since", "cursor"),
                Route.get(ERASURES + "/among", this::among, Role.INGEST, Role.BACKFILL)
                        .taking("numbers", "cursor"),
                Route.get(ERASURES + "/check", this::check, Role.INGEST, Role.BACKFILL)
                        .taking("cursor"),
                Route.post(ERASURES + "/alerts", this::eraseFromAlerts).taking("numbers", "through"),
                Route.get("/v1/purge", exchange -> exchange.reply(privacy.purge())),
                Route.get(RETENTION, exchange -> exchange.reply(privacy.retention())),
                Route.post(RETENTION + "/accept-leap", this::acceptLeap),
                Route.get(RETENTION + "/estimate", exchange -> exchange.reply(privacy.estimate(seconds(exchange))))
                        .taking(SECONDS),
                Route.of("PUT", RETENTION, this::setRetention).taking(SECONDS, "confirm", OperatorEndpoints.SEEN));
    }

    /** Such a request has an outcome, like a batch. */
    static boolean erases(Route route) {
        return route.method().equals("DELETE") && route.template().equals(SUBSCRIBER)
                || route.method().equals("POST") && route.template().equals(ERASURES);
    }

    /** The audit log comes first, so that nothing is erased without a line in it. */
    private void erase(Exchange exchange, List<Long> numbers) throws IOException {
        audit.record(exchange.token(), exchange.client(), "erase", numbers);
        List<Long> inDoubt = spellings.notEnoughToErase(numbers);
        exchange.mayBeSaved(true);
        Privacy.Receipt receipt;
        try {
            receipt = privacy.erase(numbers);
        } catch (TercetException e) {
            exchange.mayBeSaved(e.code().mayHaveLanded());
            throw e;
        }
        OtherSpellings.refuse(
                inDoubt,
                "these digits are erased with the stamp " + receipt.stamp()
                        + ", but not their other spellings; erase those too if they are meant");
        exchange.reply(receipt);
    }

    private void eraseFromAlerts(Exchange exchange) throws IOException {
        List<Long> numbers = exchange.parameters().subscribers("numbers");
        long through = exchange.parameters().integer("through", 0, System.currentTimeMillis());
        audit.record(exchange.token(), exchange.client(), "erase from alerts", numbers);
        alerts.forget(numbers, through);
        exchange.reply(Map.of("through", through));
    }

    private void acceptLeap(Exchange exchange) throws IOException {
        audit.record(exchange.token(), exchange.client(), "accept-leap", "the time");
        privacy.acceptLeap();
        exchange.reply(Map.of("accepted", true));
    }

    private void list(Exchange exchange) throws IOException {
        Parameters given = exchange.parameters();
        long since = given.has("since") ? given.integer("since", 0, Long.MAX_VALUE) : 0;
        exchange.reply(privacy.erasures(since, given.text("cursor")));
    }

    /** The audit log gets only a count, or it would keep the erased numbers and all whom they were sent with. */
    private void among(Exchange exchange) throws IOException {
        Parameters given = exchange.parameters();
        List<Long> numbers = given.subscribers("numbers");
        if (!numbers.isEmpty() && exchange.token().role() != Role.OPERATOR) {
            throw new TercetException(ErrorCode.FORBIDDEN, "only an operator may ask which numbers were erased");
        } else if (!numbers.isEmpty()) {
            audit.record(exchange.token(), exchange.client(), "check-erasures", Map.of("numbers", numbers.size()));
        }
        String cursor = Objects.requireNonNullElse(given.text("cursor"), Privacy.inheritedCursor(0));
        exchange.reply(Privacy.Matches.of(privacy.erasures(0, cursor), numbers));
    }

    /** The lease comes before the list, or an erasure could slip between the two. */
    private void check(Exchange exchange) throws IOException {
        Token token = exchange.token();
        String cursor = Objects.requireNonNullElse(exchange.parameters().text("cursor"), Privacy.inheritedCursor(0));
        long through = privacy.renewReplay();
        Privacy.Check check = Privacy.Check.of(
                through, privacy.erasures(0, cursor), token.checksErasures() || token.role() == Role.OPERATOR);
        if (!check.page().erasures().isEmpty()) {
            audit.recordWithinQuota(
                    token,
                    exchange.client(),
                    "check-erasures",
                    Map.of("orders", check.page().erasures().size()));
        }
        exchange.reply(check);
    }

    private void setRetention(Exchange exchange) throws IOException {
        long seconds = seconds(exchange);
        boolean confirmed = exchange.parameters().flag("confirm");
        audit.record(
                exchange.token(),
                exchange.client(),
                confirmed ? "confirm-retention" : "retention",
                Map.of(SECONDS, seconds));
        exchange.reply(privacy.setRetention(seconds, confirmed, OperatorEndpoints.seenVersion(exchange)));
    }

    private static long seconds(Exchange exchange) {
        return exchange.parameters().integer(SECONDS, 0, RetentionPolicy.MAX_SECONDS);
    }
}

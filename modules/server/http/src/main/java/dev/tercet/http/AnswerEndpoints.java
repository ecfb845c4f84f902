package dev.tercet.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.api.TriangleCursor;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The analysts' questions. */
final class AnswerEndpoints {
    private static final int WINDOW_S = 60;
    private static final int RANKED = 20;
    private static final int PAGE = 100;
    private static final int POINTS = 60;
    private static final int DAYS = 30;

    static final int SEARCHES_PER_ANALYST = 4;

    /** A look-up weighs this much more than its numbers, so an analyst runs two of the largest at a time, or over a hundred small ones. */
    private static final int LOOK_UP_WEIGHT = 15;

    private static final int WEIGHT_PER_ANALYST = 2 * (Answers.MAX_SUBSCRIBERS + LOOK_UP_WEIGHT);

    private record OneSubscriber(
            long watermark, @JsonUnwrapped Answers.Subscriber subscriber) implements Answers.Answer {}

    private interface Question {
        Answers.Answer ask(Exchange exchange, Parameters given, Moment moment);
    }

    private interface Ranking {
        Answers.Surges top(int places, Moment moment);
    }

    private final Answers answers;
    private final Alerts alerts;
    private final OtherSpellings spellings;
    private final Floors floors;
    private final ReadAudit audit;
    private final Quota questions;
    private final Quota waits;
    private final TurnQuota searches;
    private final TurnQuota lookUps;
    private final SharedLookUps shared;

    AnswerEndpoints(Backend backend, Floors floors, ReadAudit audit, Metrics metrics, Limits limits) {
        this.answers = backend.answers();
        this.alerts = backend.alerts();
        this.spellings = new OtherSpellings(answers, alerts);
        this.floors = floors;
        this.audit = audit;
        this.shared = new SharedLookUps(answers::placeOf, answers::subscribers, SharedLookUps::pause);
        this.questions = metrics.quota("questions", limits.questions());
        this.waits = metrics.quota("waits", limits.questions());
        this.searches = new TurnQuota("searches", metrics.quota("searches", limits.searches()), SEARCHES_PER_ANALYST);
        this.lookUps = new TurnQuota("look-ups", metrics.quota("look-ups", limits.questions()), WEIGHT_PER_ANALYST);
    }

    List<Route> routes() {
        return List.of(
                route("/v1/count", (exchange, _, moment) -> answers(exchange).count(moment)),
                route("/v1/subscribers", this::subscribers).taking("numbers"),
                route("/v1/subscribers/{number}", this::subscriber),
                route("/v1/subscribers/{number}/triangles", search(this::triangles))
                        .taking("limit", "cursor"),
                route("/v1/subscribers/{number}/contacts", search(this::contacts))
                        .taking("limit", "cursor"),
                route("/v1/subscribers/{number}/days", search(this::days)).taking("days"),
                route("/v1/group", search(this::group)).taking("numbers", "on"),
                route("/v1/near", search(this::near), Role.ANALYST).taking("numbers", "alert", "limit", "max_contacts"),
                route("/v1/surges", search(this::surges), Role.ANALYST)
                        .taking("window_s", "limit", "prefix", "max_contacts"),
                route("/v1/rings", search(this::rings), Role.ANALYST).taking("window_s", "limit"),
                route("/v1/history", this::history).taking("number", "window_s", "points"),
                route("/v1/changes", search(this::changes), Role.SERVICE).taking("since", "limit", "cursor"),
                export(ExportTable.SUBSCRIBERS, Role.SERVICE),
                export(ExportTable.EDGES, Role.SERVICE).taking("dates"),
                export(ExportTable.AGES),
                export(ExportTable.DAYS));
    }

    private Route route(String template, Question question) {
        return route(template, question, Role.ANALYST, Role.SERVICE);
    }

    private Route route(String template, Question question, Role... roles) {
        return Route.get(template, exchange -> exchange.reply(ask(exchange, question)), roles)
                .taking("consistency", "min_watermark", "timeout_ms", "at")
                .withOwnQuota();
    }

    /** Not for analysts, since it would let them round the audit log's daily quota of look-ups. */
    private Route export(ExportTable table, Role... roles) {
        Question page = (exchange, given, moment) -> {
            int limit = given.count("limit", Answers.MAX_EXPORT_ROWS, Answers.MAX_EXPORT_ROWS);
            audit.exportPage(exchange, table.id());
            return given.flag("dates")
                    ? answers(exchange).exportDatedEdges(limit, given.text("cursor"), moment)
                    : answers(exchange).export(table, limit, given.text("cursor"), moment);
        };
        return route("/v1/export/" + table.id(), search(page), roles).taking("limit", "cursor");
    }

    private Answers.Answer changes(Exchange exchange, Parameters given, Moment moment) {
        String position = given.name("since");
        FeedPosition since = position.equals("0") ? null : FeedPosition.parse(position);
        int limit = given.count("limit", Answers.MAX_EXPORT_ROWS, Answers.MAX_EXPORT_ROWS);
        audit.exportPage(exchange, "changes");
        return answers(exchange).changes(since, limit, given.text("cursor"), moment);
    }

    private Question search(Question question) {
        return (exchange, given, moment) ->
                searches.run(exchange, 1, moment.timeoutMs(), () -> question.ask(exchange, given, moment));
    }

    private Answers.Answer ask(Exchange exchange, Question question) {
        Moment moment = exchange.parameters().moment();
        // Questions about a future stamp are sure to wait. They have their own quota, so they cannot crowd out the
        // rest.
        Quota quota = moment.minWatermark() > System.currentTimeMillis() ? waits : questions;
        try (Quota.Share _ = quota.take(exchange.token().id(), 1)) {
            Parameters given = exchange.parameters();
            String cursor = given.text("cursor");
            // A later page is at its cursor's moment, but a cursor such as 2/8 begins a share of an export.
            if (cursor != null && !cursor.isEmpty() && !cursor.contains("/")) {
                return question.ask(exchange, given, moment);
            }
            return floors.ask(exchange.token(), moment, when -> {
                Answers.Answer answer = question.ask(exchange, given, when);
                spellings.requireNoneMissed(named(given), when);
                return answer;
            });
        }
    }

    /** The history of number 0 is the whole graph's. */
    private static List<Long> named(Parameters given) {
        return given.has("number") && !"0".equals(given.text("number"))
                ? List.of(given.subscriber("number"))
                : given.subscribers("numbers");
    }

    private Answers.Answer subscribers(Exchange exchange, Parameters given, Moment moment) {
        List<Long> numbers = numbers(given);
        record(exchange, "subscribers", numbers);
        return lookUp(exchange, numbers, moment);
    }

    private static List<Long> numbers(Parameters given) {
        List<Long> numbers = given.subscribers("numbers");
        if (numbers.isEmpty()) {
            throw Parameters.bad("numbers is missing");
        }
        return numbers;
    }

    private Answers.Answer subscriber(Exchange exchange, Parameters given, Moment moment) {
        List<Long> numbers = List.of(given.subscriber("number"));
        record(exchange, "subscribers", numbers);
        Answers.Subscribers answer = lookUp(exchange, numbers, moment);
        return new OneSubscriber(answer.watermark(), answer.subscribers().getFirst());
    }

    /** One number's present counts cost no more than the global count does, and take no turn. */
    private Answers.Subscribers lookUp(Exchange exchange, List<Long> numbers, Moment moment) {
        Supplier<Answers.Subscribers> question = () -> answers(exchange).subscribers(numbers, moment);
        if (numbers.size() > 1 || moment.at() != null) {
            return inTurn(exchange, numbers.size(), moment, question);
        }
        return cheapest(
                exchange.token().role() == Role.SERVICE
                        ? () -> shared.lookUp(numbers.getFirst(), moment).orElseGet(question)
                        : question);
    }

    /** Nobody can ask for less. So if even this is too much work, it is the cluster that is behind. */
    private static <T> T cheapest(Supplier<T> question) {
        try {
            return question.get();
        } catch (TercetException e) {
            throw e.code() == ErrorCode.TOO_COSTLY
                    ? new TercetException(ErrorCode.OVERLOADED, "the way back to T is long just now; ask again")
                    : e;
        }
    }

    private <T> T inTurn(Exchange exchange, int numbers, Moment moment, Supplier<T> lookUp) {
        return lookUps.run(exchange, numbers + LOOK_UP_WEIGHT, moment.timeoutMs(), lookUp::get);
    }

    private Answers.Answer triangles(Exchange exchange, Parameters given, Moment moment) {
        long number = given.subscriber("number");
        // A limit that is too large is lowered rather than refused, since the cursor leads to the rest.
        int limit = Math.min(given.count("limit", PAGE, Integer.MAX_VALUE), Answers.MAX_LIMIT);
        String cursor = given.text("cursor");
        record(exchange, "triangles", List.of(number));
        Answers.TrianglePage page =
                answers(exchange).triangles(number, limit, cursor == null || cursor.isEmpty() ? null : cursor, moment);
        record(
                exchange,
                "shown triangles",
                Stream.concat(
                                page.triangles().stream().flatMap(triangle -> triangle.members().stream()),
                                TriangleCursor.parse(page.next()).stream().flatMap(TriangleCursor::subscribers))
                        .toList());
        return page;
    }

    private Answers.Answer contacts(Exchange exchange, Parameters given, Moment moment) {
        long number = given.subscriber("number");
        int limit = Math.min(given.count("limit", PAGE, Integer.MAX_VALUE), Answers.MAX_LIMIT);
        String cursor = given.text("cursor");
        record(exchange, "contacts", List.of(number));
        Answers.ContactPage page =
                answers(exchange).contacts(number, limit, cursor == null || cursor.isEmpty() ? null : cursor, moment);
        record(
                exchange,
                "shown contacts",
                page.contacts().stream().map(Answers.Contact::subscriber).toList());
        return page;
    }

    private Answers.Answer days(Exchange exchange, Parameters given, Moment moment) {
        long number = given.subscriber("number");
        int days = given.count("days", DAYS, Answers.MAX_DAYS);
        record(exchange, "days", List.of(number));
        return answers(exchange).days(number, days, moment);
    }

    private Answers.Answer group(Exchange exchange, Parameters given, Moment moment) {
        List<Long> numbers = numbers(given);
        LocalDate on = given.has("on") ? given.day("on") : null;
        record(exchange, "group", numbers);
        return answers(exchange).group(numbers, on, moment);
    }

    private Answers.Answer near(Exchange exchange, Parameters given, Moment moment) {
        if (given.has("numbers") == given.has("alert")) {
            throw Parameters.bad("give either numbers or alert");
        }
        int limit = given.count("limit", RANKED, Answers.MAX_LIMIT);
        int maxContacts = given.count("max_contacts", Answers.USUAL_MAX_CONTACTS, Integer.MAX_VALUE);
        List<Long> numbers =
                given.has("alert") ? alerts.get(given.alert("alert")).alert().members() : numbers(given);
        record(exchange, "near", numbers);
        Answers.Near near = answers(exchange).near(numbers, limit, maxContacts, moment);
        record(
                exchange,
                "shown near",
                near.subscribers().stream().map(Answers.Neighbour::subscriber).toList());
        return near;
    }

    private Answers.Answer surges(Exchange exchange, Parameters given, Moment moment) {
        int limit = given.count("limit", RANKED, Answers.MAX_LIMIT);
        int windowS = given.count("window_s", WINDOW_S, Integer.MAX_VALUE);
        Answers.requireWindowOfSurges(windowS);
        long prefix = given.has("prefix") ? given.subscriber("prefix") : 0;
        Ranking ranking = (places, when) -> answers(exchange).surgesOfPrefix(windowS, places, prefix, when);
        Answers.Surges surges = given.has("max_contacts")
                ? surgesWithoutHubs(exchange, ranking, limit, given.integer("max_contacts", 1, Long.MAX_VALUE), moment)
                : ranking.top(limit, moment);
        record(
                exchange,
                "surges",
                surges.subscribers().stream().map(Answers.Surge::subscriber).toList());
        return surges;
    }

    /** The hubs are taken out of the ranking as far down as it can be followed, so the rest is exact but may be cut short. */
    private Answers.Surges surgesWithoutHubs(
            Exchange exchange, Ranking ranking, int limit, long maxContacts, Moment moment) {
        Answers.Surges top = ranking.top(Answers.MAX_LIMIT, moment);
        Moment same = new Moment(moment.local(), 0, top.watermark(), moment.timeoutMs());
        List<Answers.Surge> found = new ArrayList<>(withoutHubs(exchange, top.subscribers(), maxContacts, same));
        boolean hasMore = top.subscribers().size() == Answers.MAX_LIMIT;
        try {
            if (hasMore && found.size() < limit) {
                List<Answers.Surge> all = ranking.top(Answers.MAX_RANKED, same).subscribers();
                for (int from = Answers.MAX_LIMIT;
                        from < all.size() && found.size() < limit;
                        from += Answers.MAX_SUBSCRIBERS) {
                    int to = Math.min(all.size(), from + Answers.MAX_SUBSCRIBERS);
                    found.addAll(withoutHubs(exchange, all.subList(from, to), maxContacts, same));
                }
                hasMore = all.size() == Answers.MAX_RANKED;
            }
        } catch (TercetException e) {
            if (e.code() != ErrorCode.TOO_COSTLY) {
                throw e;
            }
        }
        return new Answers.Surges(
                top.watermark(), top.since(), found.stream().limit(limit).toList(), hasMore && found.size() < limit);
    }

    private List<Answers.Surge> withoutHubs(
            Exchange exchange, List<Answers.Surge> surges, long maxContacts, Moment moment) {
        List<Answers.Subscriber> counts = answers(exchange)
                .subscribers(surges.stream().map(Answers.Surge::subscriber).toList(), moment)
                .subscribers();
        return IntStream.range(0, counts.size())
                .filter(i -> counts.get(i).contacts() <= maxContacts)
                .mapToObj(surges::get)
                .toList();
    }

    private Answers.Answer rings(Exchange exchange, Parameters given, Moment moment) {
        Answers.Rings rings = answers(exchange)
                .rings(
                        given.count("window_s", WINDOW_S, Answers.MAX_WINDOW_S),
                        given.count("limit", RANKED, Answers.MAX_LIMIT),
                        moment);
        record(
                exchange,
                "rings",
                rings.rings().stream().flatMap(ring -> ring.members().stream()).toList());
        return rings;
    }

    private Answers.Answer history(Exchange exchange, Parameters given, Moment moment) {
        long number = named(given).stream().findFirst().orElse(0L);
        // The window has no limit here, because the global count keeps all of its history.
        int windowS = given.count("window_s", WINDOW_S, Integer.MAX_VALUE);
        int points = given.count("points", POINTS, Answers.MAX_LIMIT);
        if (number == 0) {
            return answers(exchange).history(0, windowS, points, moment);
        }
        record(exchange, "history", List.of(number));
        return inTurn(exchange, 1, moment, () -> answers(exchange).history(number, windowS, points, moment));
    }

    private Answers answers(Exchange exchange) {
        return answers.until(exchange::hasClientGone);
    }

    private void record(Exchange exchange, String action, List<Long> numbers) {
        audit.lookUp(exchange, action, numbers);
    }
}

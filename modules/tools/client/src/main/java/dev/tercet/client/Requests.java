package dev.tercet.client;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Offsets;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.Releases;
import dev.tercet.api.Replan;
import dev.tercet.api.SavedBatches;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns each question and operation into an HTTP request. Subclasses decide where it goes, and whether to retry. */
public abstract sealed class Requests implements Answers permits NodeClient, TercetClient {
    private record Replanned(int moves) {}

    /** @param target a path with its own parameters, to which the moment's are added */
    abstract <T> T ask(String target, Moment moment, Class<T> type, ToLongFunction<T> watermark);

    /** For a question whose cost follows from its numbers, so that it is not worth asking again if it is TOO_COSTLY. */
    <T extends Answer> T search(String target, Moment moment, Class<T> type) {
        return ask(target, moment, type, Answer::watermark);
    }

    abstract <T> T get(String target, Class<T> type);

    abstract byte[] change(String method, String target, byte[] json);

    /** Changes the sites, the plan or the revocations. */
    byte[] order(String path, byte[] json) {
        return post(path, json);
    }

    private byte[] post(String target, byte[] json) {
        return change("POST", target, json);
    }

    @Override
    public Count count(Moment moment) {
        return ask("/v1/count", moment, Count.class, Count::watermark);
    }

    /** Asks {@code /v1/subscribers/N}. The answer has one row. */
    public Subscribers subscriber(long number, Moment moment) {
        record Row(long watermark, long subscriber, long triangles, long contacts, double clustering) {}
        Row row = ask("/v1/subscribers/" + number, moment, Row.class, Row::watermark);
        return new Subscribers(
                row.watermark, List.of(new Subscriber(row.subscriber, row.triangles, row.contacts, row.clustering)));
    }

    @Override
    public Subscribers subscribers(List<Long> numbers, Moment moment) {
        return ask("/v1/subscribers?numbers=" + joined(numbers), moment, Subscribers.class, Subscribers::watermark);
    }

    @Override
    public TrianglePage triangles(long number, int limit, @Nullable String cursor, Moment moment) {
        String target = "/v1/subscribers/" + number + "/triangles?limit=" + limit
                + (cursor == null ? "" : "&cursor=" + encoded(cursor));
        return ask(target, moment, TrianglePage.class, TrianglePage::watermark);
    }

    @Override
    public ContactPage contacts(long number, int limit, @Nullable String cursor, Moment moment) {
        String target = "/v1/subscribers/" + number + "/contacts?limit=" + limit
                + (cursor == null ? "" : "&cursor=" + encoded(cursor));
        return ask(target, moment, ContactPage.class, ContactPage::watermark);
    }

    @Override
    public Surges surgesOfPrefix(int windowS, int limit, long prefix, Moment moment) {
        return surges(windowS, limit, prefix, null, moment);
    }

    /** Leaves out those who have more contacts. See {@link Surges#cutShort}. */
    public Surges surges(int windowS, int limit, long maxContacts, Moment moment) {
        return surges(windowS, limit, 0, maxContacts, moment);
    }

    public Surges surges(int windowS, int limit, long prefix, @Nullable Long maxContacts, Moment moment) {
        String target = "/v1/surges?window_s=" + windowS + "&limit=" + limit + (prefix == 0 ? "" : "&prefix=" + prefix)
                + (maxContacts == null ? "" : "&max_contacts=" + maxContacts);
        return ask(target, moment, Surges.class, Surges::watermark);
    }

    @Override
    public Rings rings(int windowS, int limit, Moment moment) {
        return ask("/v1/rings?window_s=" + windowS + "&limit=" + limit, moment, Rings.class, Rings::watermark);
    }

    @Override
    public History history(long number, int windowS, int points, Moment moment) {
        String target =
                "/v1/history?window_s=" + windowS + "&points=" + points + (number == 0 ? "" : "&number=" + number);
        return ask(target, moment, History.class, History::watermark);
    }

    @Override
    public Days days(long number, int days, Moment moment) {
        return search("/v1/subscribers/" + number + "/days?days=" + days, moment, Days.class);
    }

    @Override
    public Group group(List<Long> numbers, @Nullable LocalDate on, Moment moment) {
        return search("/v1/group?numbers=" + joined(numbers) + (on == null ? "" : "&on=" + on), moment, Group.class);
    }

    @Override
    public Near near(List<Long> numbers, int limit, int maxContacts, Moment moment) {
        return near("numbers=" + joined(numbers), limit, maxContacts, moment);
    }

    /** The same for an alert's members. */
    public Near nearAlert(String id, int limit, int maxContacts, Moment moment) {
        return near("alert=" + encoded(id), limit, maxContacts, moment);
    }

    private Near near(String whom, int limit, int maxContacts, Moment moment) {
        return search("/v1/near?" + whom + "&limit=" + limit + "&max_contacts=" + maxContacts, moment, Near.class);
    }

    @Override
    public ExportPage exportDatedEdges(int limit, @Nullable String cursor, Moment moment) {
        String target =
                "/v1/export/edges?dates=true&limit=" + limit + (cursor == null ? "" : "&cursor=" + encoded(cursor));
        return ask(target, moment, ExportPage.class, ExportPage::watermark);
    }

    @Override
    public ExportPage export(ExportTable table, int limit, @Nullable String cursor, Moment moment) {
        String target =
                "/v1/export/" + table.id() + "?limit=" + limit + (cursor == null ? "" : "&cursor=" + encoded(cursor));
        return ask(target, moment, ExportPage.class, ExportPage::watermark);
    }

    @Override
    public ExportPage changes(@Nullable FeedPosition since, int limit, @Nullable String cursor, Moment moment) {
        String target = "/v1/changes?since=" + (since == null ? "0" : since) + "&limit=" + limit
                + (cursor == null ? "" : "&cursor=" + encoded(cursor));
        return ask(target, moment, ExportPage.class, ExportPage::watermark);
    }

    /** @param cursor null for the first page */
    public Alerts.Page alerts(Alerts.Filter filter, int limit, @Nullable String cursor) {
        String target = "/v1/alerts?since=" + filter.since() + "&limit=" + limit + "&state="
                + filter.states().stream().map(Alerts.State::id).collect(Collectors.joining(","))
                + (filter.owner() == null ? "" : "&owner=" + encoded(filter.owner()))
                + (filter.member() == null ? "" : "&number=" + filter.member())
                + (cursor == null ? "" : "&cursor=" + encoded(cursor));
        return get(target, Alerts.Page.class);
    }

    /** @param after "0" for the first alert on */
    public Alerts.Feed alertFeed(String after, int limit) {
        return get("/v1/alert-feed?after=" + encoded(after) + "&limit=" + limit, Alerts.Feed.class);
    }

    /** @param after the position of the last event that has been seen, or 0 */
    public Alerts.Events alertEvents(long after, int limit) {
        return get("/v1/alert-events?after=" + after + "&limit=" + limit, Alerts.Events.class);
    }

    public Alerts.Details alert(String id) {
        return get("/v1/alerts/" + encoded(id), Alerts.Details.class);
    }

    /** An edit without an id is given one, so that the retries at other nodes make it only once. */
    public Alerts.Details editAlert(String id, Alerts.Edit edit) {
        Alerts.Edit named =
                edit.editId() == null ? edit.withId(UUID.randomUUID().toString()) : edit;
        return Json.read(change("PATCH", "/v1/alerts/" + encoded(id), Json.write(named)), Alerts.Details.class);
    }

    /** Opens a case that belongs to this client's token. The retries at other nodes open it only once. */
    public Alerts.Details openCase(List<Long> members, @Nullable String note) {
        return openCase(new Alerts.Case(members, note, UUID.randomUUID().toString()));
    }

    /** The same with the caller's own id, which also makes a later resend harmless. */
    public Alerts.Details openCase(Alerts.Case given) {
        return given.editId() == null
                ? openCase(given.members(), given.note())
                : Json.read(post("/v1/alerts", Json.write(given)), Alerts.Details.class);
    }

    public Alerts.Numbers listed(Alerts.ListName list) {
        return get(pathOf(list), Alerts.Numbers.class);
    }

    /** See {@link Alerts#addAll}. */
    public Alerts.Numbers addToList(Alerts.ListName list, List<Alerts.Addition> additions) {
        return Json.read(post(pathOf(list), Json.write(Map.of("numbers", additions))), Alerts.Numbers.class);
    }

    public Alerts.Numbers removeFromList(Alerts.ListName list, long number) {
        return Json.read(change("DELETE", pathOf(list) + "/" + number, new byte[0]), Alerts.Numbers.class);
    }

    private static String pathOf(Alerts.ListName list) {
        return "/v1/lists/" + list.name().toLowerCase(Locale.ROOT);
    }

    public Alerts.WebhookStatus webhook() {
        return get("/v1/alert-webhook", Alerts.WebhookStatus.class);
    }

    /** @param webhook null to remove it */
    public Alerts.WebhookStatus setWebhook(Alerts.@Nullable Webhook webhook) {
        byte[] json = webhook == null ? new byte[0] : Json.write(webhook);
        return Json.read(change("PUT", "/v1/alert-webhook", json), Alerts.WebhookStatus.class);
    }

    public Operations.Identity identity() {
        return get("/v1/cluster", Operations.Identity.class);
    }

    public Status status() {
        return get("/v1/status", Status.class);
    }

    /** What has become of a batch so far. Fails with HISTORY_GONE if its site may have forgotten it. */
    public Ingest.Fate lookUp(String site, String producer, long sequence) {
        return lookUp(site, producer, sequence, 0);
    }

    /**
     * @param firstSent the batch's stamp, or the time of its first attempt. A cluster that was restored from a backup
     *     without a list of batches can deny only those that are later than the backup.
     */
    public abstract Ingest.Fate lookUp(String site, String producer, long sequence, long firstSent);

    /** Like {@link #lookUp}: the stamp of a saved batch, or empty if it is not saved. */
    public OptionalLong stampOf(String site, String producer, long sequence) {
        return lookUp(site, producer, sequence) instanceof Ingest.Saved(long stamp)
                ? OptionalLong.of(stamp)
                : OptionalLong.empty();
    }

    public void retire(String site) {
        order("/v1/sites/" + encoded(site) + "/retire", new byte[0]);
    }

    public void restore(String site) {
        order("/v1/sites/" + encoded(site) + "/restore", new byte[0]);
    }

    /**
     * See {@link Operations#replan}.
     *
     * @param topology null to keep the present one
     */
    public int replan(@Nullable Topology topology) {
        byte[] reply = order("/v1/replan", topology == null ? new byte[0] : Json.write(topology));
        return Json.read(reply, Replanned.class).moves;
    }

    /** See {@link Operations#reassign}. */
    public int reassign(Map<String, String> owners) {
        return Json.read(order("/v1/triples", Json.write(Map.of("owners", owners))), Replanned.class).moves;
    }

    /** See {@link Operations#moveRegion}. */
    public int moveRegion(String region, String site) {
        byte[] reply = order("/v1/sites/" + encoded(site) + "/regions/" + encoded(region), new byte[0]);
        return Json.read(reply, Replanned.class).moves;
    }

    /** See {@link Operations#cancelReassignment}. */
    public int cancelReassignment() {
        return Json.read(order("/v1/triples/cancel", new byte[0]), Replanned.class).moves;
    }

    /** See {@link Operations#preview}. */
    public Replan.Preview preview(Replan change) {
        return Json.read(post("/v1/replan/preview", Json.write(change)), Replan.Preview.class);
    }

    public Releases releases() {
        return get("/v1/upgrade", Releases.class);
    }

    /** See {@link Operations#raiseFormat}. */
    public void raiseFormat(int format) {
        post("/v1/upgrade/" + format + "/finalize", new byte[0]);
    }

    /** See {@link Operations#endDispute}. */
    public void endDispute() {
        post("/v1/dispute/end", new byte[0]);
    }

    /** See {@link Operations#keepDraftKey}. */
    public String keepDraftKey(String folder, String key) {
        byte[] reply = post("/v1/draft-keys/" + encoded(folder), Json.write(new Operations.DraftKey(key)));
        return Json.read(reply, Operations.DraftKey.class).key();
    }

    /** See {@link Ingest#savedThrough}. */
    public SavedBatches savedThrough(long stamp, int page) {
        return get("/v1/batches-through/" + stamp + "/" + page, SavedBatches.class);
    }

    /** See {@link Ingest#mayHaveSavedAfter}. */
    public boolean mayHaveSavedAfter(long stamp) {
        return get("/v1/batches-after/" + stamp, Ingest.LaterBatches.class).possible();
    }

    /** See {@link Operations#acceptLoss}. */
    public Operations.LostStamps acceptLoss(String site, int lane) {
        byte[] reply = post("/v1/sites/" + encoded(site) + "/lanes/" + lane + "/accept-loss", new byte[0]);
        return Json.read(reply, Operations.LostStamps.class);
    }

    /** See {@link Privacy#erase}. */
    public Privacy.Receipt erase(List<Long> numbers) {
        return Json.read(post("/v1/erasures?numbers=" + joined(numbers), new byte[0]), Privacy.Receipt.class);
    }

    /** See {@link Alerts#forget}. */
    public void eraseFromAlerts(List<Long> numbers, long through) {
        post("/v1/erasures/alerts?numbers=" + joined(numbers) + "&through=" + through, new byte[0]);
    }

    /** See {@link Privacy#erasures}. */
    public Privacy.OrderPage erasures(long since, @Nullable String cursor) {
        return get(
                "/v1/erasures?since=" + since + (cursor == null ? "" : "&cursor=" + encoded(cursor)),
                Privacy.OrderPage.class);
    }

    /** See {@link Ingest#offsetsIn}. */
    public Offsets offsetsIn(String topic) {
        return get("/v1/offsets/" + encoded(topic), Offsets.class);
    }

    /** See {@link Privacy.Check}. */
    public Privacy.Check checkErasures(String cursor) {
        return get("/v1/erasures/check?cursor=" + encoded(cursor), Privacy.Check.class);
    }

    /** An operator may give up to {@link Privacy#MAX_NUMBERS} numbers, and a producer none. */
    public Privacy.Matches erasuresAmong(List<Long> numbers, @Nullable String cursor) {
        return get(
                "/v1/erasures/among?numbers=" + joined(numbers) + (cursor == null ? "" : "&cursor=" + encoded(cursor)),
                Privacy.Matches.class);
    }

    /** Every page of the list, as one. */
    public Privacy.OrderPage allErasures() {
        Privacy.OrderPage page = erasures(0, null);
        List<Privacy.Order> orders = new ArrayList<>(page.erasures());
        List<Privacy.Order> lost = new ArrayList<>(page.lost());
        while (page.next() != null) {
            page = erasures(0, page.next());
            orders.addAll(page.erasures());
            lost.addAll(page.lost());
        }
        return new Privacy.OrderPage(page.salt(), page.complete(), orders, lost, null);
    }

    public Privacy.Purge purge() {
        return get("/v1/purge", Privacy.Purge.class);
    }

    public Privacy.Retention retention() {
        return get("/v1/retention", Privacy.Retention.class);
    }

    /** See {@link Privacy#acceptLeap}. */
    public void acceptLeap() {
        post("/v1/retention/accept-leap", new byte[0]);
    }

    public Privacy.Estimate estimate(long retentionS) {
        return get("/v1/retention/estimate?retention_s=" + retentionS, Privacy.Estimate.class);
    }

    /** See {@link Privacy#setRetention}. */
    public Privacy.Retention setRetention(long retentionS, boolean confirmed) {
        String target = "/v1/retention?retention_s=" + retentionS + "&confirm=" + confirmed;
        return Json.read(change("PUT", target, new byte[0]), Privacy.Retention.class);
    }

    public List<Operations.ListedToken> tokens() {
        record Listed(List<Operations.ListedToken> tokens) {}
        return get("/v1/tokens", Listed.class).tokens;
    }

    /** For the name in this client's own token, which may be revoked. */
    public Operations.Marks tokenMarks() {
        return get("/v1/tokens/mark", Operations.Marks.class);
    }

    /** Adds this client's own token to the cluster's list. */
    public void registerToken() {
        post("/v1/tokens/register", new byte[0]);
    }

    /** See {@link Operations#revoke}. */
    public List<Token> revoke(String idOrName, boolean unlisted) {
        record Revoked(List<Token> tokens) {}
        byte[] reply = order("/v1/tokens/" + encoded(idOrName) + "/revoke?unlisted=" + unlisted, new byte[0]);
        return Json.read(reply, Revoked.class).tokens;
    }

    /** See {@link Operations#revokeOlder}. */
    public List<Token> revokeOlder(boolean keyReplaced) {
        record Revoked(List<Token> tokens) {}
        // Earlier builds refuse the parameter, whatever its value.
        byte[] reply = order("/v1/tokens/revoke-older" + (keyReplaced ? "?key_replaced=true" : ""), new byte[0]);
        return Json.read(reply, Revoked.class).tokens;
    }

    static String joined(List<Long> numbers) {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    static String encoded(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}

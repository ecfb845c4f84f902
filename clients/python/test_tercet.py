"""Run against a local cluster that holds no numbers from 65000000000 on: TERCET_CLUSTER=DIR python3 -m unittest"""

import concurrent.futures
import http.server
import io
import itertools
import json
import os
import pathlib
import socket
import tempfile
import threading
import time
import unittest
import unittest.mock
import urllib.error
import urllib.parse
import urllib.request

import numpy as np
import pandas as pd

import tercet

CLUSTER = pathlib.Path(os.environ["TERCET_CLUSTER"])
MEMBERS = [65_000_000_000 + i for i in range(12)]
PAIR, OTHER_PAIR = (4791230001, 4791230002), (4791230003, 4791230004)
NOBODY = "http://127.0.0.1:0"
PATIENCE_S = 180
FAR_AHEAD = 9_000_000_000_000
SAVED = (200, {"stamp": 700})
DENIED = (404, {"code": "not_found", "detail": "it is not saved", "through": FAR_AHEAD})
NO_GATEWAY = (502, "a proxy")


class StandInTest(unittest.TestCase):
    """These need no cluster."""

    def serve(self, reply, look_up=lambda _: (410, {"code": "history_gone", "detail": "it is forgotten"})):
        """Returns the URL of a server that sends the status and the JSON which `reply`, or `look_up`, gives for each path."""

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path.startswith("/v1/status"):
                    status, body = 200, {"site": "oslo", "watermark": 500, "now": FAR_AHEAD}
                else:
                    status, body = (look_up if self.path.startswith("/v1/batches/oslo/") else reply)(self.path)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

            do_POST = do_DELETE = do_GET

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def healthy(self):
        return self.serve(lambda _: (200, {"stamp": 700, "watermark": 500}))

    def test_many_numbers_are_asked_side_by_side_and_keep_their_order_when_a_node_fails(self):
        together = threading.Barrier(3, timeout=PATIENCE_S)

        def rows(path):
            query = urllib.parse.parse_qs(urllib.parse.urlsplit(path).query)
            numbers = [int(number) for number in query["numbers"][0].split(",")]
            if numbers[0] > 1:
                together.wait()
            found = [{"subscriber": number, "triangles": 0, "contacts": 1, "clustering": 0} for number in numbers]
            return 200, {"watermark": int(query["at"][0]), "subscribers": found}

        failing = self.serve(lambda path: rows(path) if "numbers=1%2C" in path else (503, {"code": "not_ready", "detail": "it stops"}))
        frame = tercet.Client([failing, self.serve(rows)]).subscribers(range(1, 3_501), at=500)
        self.assertEqual(list(frame["subscriber"]), list(range(1, 3_501)))

    def test_a_server_that_says_yes_to_everything_is_passed_over(self):
        urls = [self.serve(lambda _: (200, {"status": "ok"})), self.healthy()]
        self.assertEqual(tercet.Client(urls).count()["watermark"], 500)
        self.assertEqual(tercet.Client(urls).ingest([PAIR]), 700)

    def test_an_older_cluster_gets_calls_by_the_minute_and_a_time_without_a_zone_is_refused(self):
        sent = []
        unknown = (400, {"code": "bad_request", "detail": "there is no such parameter", "outcome": "refused"})
        client = tercet.Client([self.serve(lambda path: unknown if "runs=" in path else sent.append(urllib.parse.parse_qs(path)) or SAVED)])
        at = pd.to_datetime(["2026-03-04 16:07:01", "2026-03-04 16:06:07", "2026-03-04 16:07:59"])
        calls = pd.DataFrame({"a": MEMBERS[:3], "at": at, "b": MEMBERS[3:6]})
        with self.assertRaisesRegex(ValueError, "zone"):
            client.ingest(calls, international=True, called_at="at")
        with self.assertRaisesRegex(ValueError, "milliseconds"):
            client.ingest([PAIR], called_at=1772636767)
        client.ingest(calls.assign(at=at.tz_localize("Europe/Oslo")), international=True, called_at="at")
        client.ingest([PAIR], called_at=1772636767000, backfill=True)
        self.assertEqual([query["called_at"] for query in sent], [["1772636760000"], ["1772636820000"], ["1772636760000"]])
        self.assertEqual([query.get("backfill") for query in sent], [None, None, ["true"]])

    def test_a_change_that_may_have_been_made_is_not_sent_again(self):
        def node(outcome):
            return self.serve(lambda path: (200, {"live": True}) if path.startswith("/livez") else sent.append(path) or outcome)

        sent = []
        refusing, doubtful = (node((503, {"code": code, "detail": "-"})) for code in ["not_ready", "no_quorum"])
        working = node((200, {"moves": 0}))
        self.assertEqual(tercet.Client([NOBODY, refusing, working]).call("POST", "/v1/replan"), {"moves": 0})
        with self.assertRaisesRegex(tercet.TercetError, "in_doubt"):
            tercet.Client([doubtful, working]).call("POST", "/v1/replan")
        self.assertEqual(len(sent), 3)

    def test_later_questions_wait_until_an_erasure_is_done(self):
        replies = {"/livez": {"live": True}, "/v1/subscribers/47?": {"stamp": 700, "done": 900}}
        client = tercet.Client(self.serve(lambda path: (200, replies[path])))
        client.erase("+47")
        self.assertEqual(client.watermark, 900)

    def test_any_node_with_a_quorum_is_preferred_to_a_local_answer(self):
        no_quorum = (503, {"code": "no_quorum", "detail": "it is alone"})
        isolated = self.serve(lambda path: (200, {"watermark": 400}) if "consistency=local" in path else no_quorum)
        self.assertEqual(tercet.Client([isolated, NOBODY, self.healthy()]).count()["watermark"], 500)
        self.assertEqual(tercet.Client([isolated, NOBODY]).count()["watermark"], 400)

    def test_a_paused_node_is_left_long_before_the_request_times_out(self):
        with socket.create_server(("127.0.0.1", 0)) as never_accepts:
            paused = f"http://127.0.0.1:{never_accepts.getsockname()[1]}"
            self.assertEqual(tercet.Client([paused, self.healthy()], patience_s=25).ingest([PAIR]), 700)

    def test_a_node_that_has_lost_power_is_given_up_though_its_machine_refuses_the_probes(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server, concurrent.futures.ThreadPoolExecutor() as threads:
            counting = threads.submit(tercet.Client(f"http://127.0.0.1:{server.getsockname()[1]}", patience_s=0).count)
            with server.accept()[0]:
                server.close()
                self.assertRaisesRegex(tercet.TercetError, "seems to have lost power", counting.result)

    def test_every_node_is_tried_however_short_the_patience(self):
        self.assertEqual(tercet.Client([NOBODY, self.healthy()], patience_s=0).ingest([PAIR]), 700)

    def test_an_ingest_that_fails_part_of_the_way_says_how_many_rows_are_saved(self):
        refused = (429, {"code": "quota_exceeded", "detail": "it is used up", "outcome": "refused"})
        unknown = (503, {"code": "in_doubt", "detail": "it is late", "outcome": "unknown"})
        for failure in [refused, unknown]:
            replies = [(200, {"stamp": 700}), (200, {"stamp": 800}), failure]
            client = tercet.Client(self.serve(lambda _: replies.pop(0)), patience_s=0)
            with self.assertRaisesRegex(tercet.TercetError, "the first 4 of 7 rows are saved") as caught:
                client.ingest([PAIR] * 7, batch=2)
            error = caught.exception
            self.assertEqual((error.code, error.saved_rows, error.may_be_saved), (failure[1]["code"], 4, failure is unknown))
            self.assertEqual(client.watermark, 800)

    def test_a_doubt_is_settled_only_once_no_attempt_can_save_the_batch(self):
        def denial(through):
            return 404, {"code": "not_found", "detail": "it is not saved", "through": through}

        for last, outcome in [((200, {"stamp": 700}), 700), (denial(FAR_AHEAD), None)]:
            replies = [denial(600), last]
            url = self.serve(lambda _: (504, "a proxy"), lambda _: replies.pop(0))
            client = tercet.Client(url, patience_s=0)
            self.assertRaises(tercet.TercetError, client.ingest, [PAIR])
            self.assertEqual((client.settle(), replies), (outcome, []))

    def test_a_cluster_from_a_backup_without_a_list_denies_only_later_batches(self):
        for unlisted_through, is_settled in [(500, True), (FAR_AHEAD, False)]:
            doubt = {"code": "history_gone", "detail": "no list", "through": FAR_AHEAD, "unlisted_through": unlisted_through}
            client = tercet.Client(self.serve(lambda _: (504, "a proxy"), lambda _: (410, doubt)), patience_s=0)
            self.assertRaises(tercet.TercetError, client.ingest, [PAIR])
            if is_settled:
                self.assertIsNone(client.settle())
            else:
                self.assertRaisesRegex(tercet.TercetError, "no list", client.settle)

    def scripted(self, replies, look_up):
        """A client whose batches get these replies in turn, and whose look-ups are answered by their sequence."""
        return tercet.Client(self.serve(lambda _: replies.pop(0), lambda path: look_up(int(path.rstrip("?").rpartition("/")[2]))), patience_s=0)

    def test_a_resend_does_not_take_the_place_of_the_batch_that_is_in_doubt(self):
        fates = {1: (503, {"code": "not_ready", "detail": "it is starting"}), 2: DENIED}
        client = self.scripted([SAVED, NO_GATEWAY, NO_GATEWAY], fates.get)
        client.ingest([PAIR])
        self.assertRaisesRegex(tercet.TercetError, "in_doubt", client.ingest, [OTHER_PAIR])
        self.assertWarns(UserWarning, client.confirm)
        fates[1] = SAVED
        self.assertIsNone(client.settle())

    def test_an_interrupted_batch_is_the_one_that_is_settled(self):
        client = self.scripted([NO_GATEWAY], {1: SAVED, 2: DENIED}.get)
        self.assertRaisesRegex(tercet.TercetError, "in_doubt", client.ingest, [PAIR])
        with unittest.mock.patch.object(client, "_request", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, client.ingest, [OTHER_PAIR])
        self.assertIsNone(client.settle())

    def test_a_batch_that_is_settled_as_saved_is_waited_for_and_held(self):
        fates = {1: SAVED}
        client = self.scripted([NO_GATEWAY, (200, {"stamp": 900})], fates.get)
        self.assertRaisesRegex(tercet.TercetError, "in_doubt", client.ingest, [PAIR])
        self.assertEqual((client.settle(), client.watermark), (700, 700))
        fates[1] = DENIED
        with self.assertWarnsRegex(UserWarning, "had lost 1 rows"):
            self.assertEqual(client.confirm(), 900)

    def test_a_failed_resend_leaves_the_account_of_the_new_rows_true(self):
        for failure, code in [((403, {"code": "forbidden", "detail": "no", "outcome": "refused"}), "forbidden"), (NO_GATEWAY, "no_reply")]:
            client = self.scripted([SAVED, SAVED, failure], {1: DENIED}.get)
            client.ingest([PAIR])
            with unittest.mock.patch.object(tercet, "_HOLD_S", 0), self.assertRaisesRegex(tercet.TercetError, "has lost 1 rows") as caught:
                client.ingest([OTHER_PAIR] * 5, batch=2)
            self.assertEqual((caught.exception.code, caught.exception.saved_rows, caught.exception.may_be_saved), (code, 2, False))

    def test_a_watch_of_a_lone_number_leaves_a_paused_node(self):
        asked = []
        with socket.create_server(("127.0.0.1", 0)) as never_accepts:
            paused = f"http://127.0.0.1:{never_accepts.getsockname()[1]}"
            refusing = self.serve(lambda path: asked.append(path) or (403, {"code": "forbidden", "detail": "no"}))
            with unittest.mock.patch("urllib.request.urlopen", wraps=urllib.request.urlopen) as opened:
                self.assertRaisesRegex(tercet.TercetError, "forbidden", next, tercet.Client([paused, refusing]).watch("4791234567", after=1))
        self.assertLess(opened.call_args_list[0].kwargs["timeout"], 5)
        self.assertIn("numbers=4791234567&", asked[0])

    def test_times_and_numbers_that_the_command_would_not_save_are_refused(self):
        client = tercet.Client(NOBODY, patience_s=0)
        now = pd.Timestamp.now(tz="UTC")
        for at, cause in [(now + pd.Timedelta(days=2), "ahead"), (202701081505, "13 digits"), (pd.Timestamp("1980", tz="UTC"), "1990"), ([now] * 2, "2 times")]:
            self.assertRaisesRegex(ValueError, cause, client.ingest, [PAIR], called_at=at)
        frame = pd.DataFrame([("+4791230001", "+4791230002")] * 2)
        self.assertRaisesRegex(ValueError, "another index", client.ingest, frame, called_at=pd.Series([now, now], index=[1, 0]))
        self.assertRaisesRegex(ValueError, "another index", client.ingest, frame, called_at={1: now, 0: now})
        self.assertRaisesRegex(ValueError, "another index", client.ingest, dict(frame), called_at=pd.Series([now, now], index=[1, 0]))

    def saved(self, callers, **options):
        """The numbers that `ingest` sends for a column."""
        client = tercet.Client(self.healthy())
        client.ingest(pd.DataFrame({"a": callers, "b": "+4791230001"}), **options)
        return [int(number) for held in client._held.values() for number in held.pairs[:, 0]]

    def test_a_number_is_saved_in_the_commands_spelling(self):
        meant = {4402079460958: 442079460958, 3530871234567: 353871234567, 789123456789: 79123456789, 5215541230041: 525541230041,
                 551187654321: 5511987654321, 390236618300: 390236618300, 47000000001: 47000000001, 919123456789: 919123456789, 494921123456: 494921123456}
        for kind in [int, str, float, lambda number: f"{number}.0", lambda number: f"sip:{number}@ims.example"]:
            self.assertEqual(self.saved([kind(number) for number in meant], international=True), list(meant.values()))
        self.assertEqual(self.saved(["+44 (0)20 7946-0958", "<tel:+442079460958>"]), [442079460958] * 2)

    def test_what_the_command_rejects_is_refused_unless_the_ids_are_not_telephone_numbers(self):
        causes = {266696687: "placeholder", 47116117: "too short", 22014791234567: "too many", 479123456: "too few",
                  9994791234567: "country's code", 47091234567: "national prefix", 3903471234567: "national prefix", 91919876543210: "code twice"}
        for number, cause in causes.items():
            self.assertRaisesRegex(ValueError, f"row 1: .*{cause}.*any_id=True", self.saved, [PAIR[0], number], international=True)
        ids = [*causes, 4402079460958, 7]
        self.assertEqual(self.saved(ids, any_id=True), ids)

    def test_a_float_that_has_lost_digits_is_refused(self):
        for callers in [np.array([4791234567], "float32"), pd.Series([np.float32(4791234567)], dtype=object), [1e16]]:
            self.assertRaises(ValueError, self.saved, callers, any_id=True)

    def test_the_times_of_a_sorted_frame_stay_with_their_pairs(self):
        client = tercet.Client(self.healthy())
        client.ingest([PAIR, OTHER_PAIR], called_at=pd.Series([1772636760000, 1772636820000], index=[1, 0]))
        self.assertEqual([held.pairs.tolist() for held in client._held.values()], [[[*PAIR, 1772636760000], [*OTHER_PAIR, 1772636820000]]])

    def test_no_erasure_or_question_misses_a_number_that_was_saved_without_its_national_zero(self):
        client = tercet.Client(self.serve(lambda path: (200, {"live": True} if path.startswith("/livez") else {"stamp": 5, "watermark": 5, "contacts": 2})))
        for call in [client.erase, client.subscriber, lambda number: client.add_to_list("watch", number)]:
            self.assertRaisesRegex(ValueError, "after its country code", call, "+4402079460958")
        client = tercet.Client(self.serve(lambda path: (200, {"live": True}) if path.startswith("/livez") else (409, {"code": "conflict", "detail": "as 442079460958"})))
        self.assertRaisesRegex(tercet.TercetError, "as 442079460958", client.erase, 4402079460958)

    def test_each_number_of_the_shared_table_is_spelt_as_in_files(self):
        table = pathlib.Path(__file__).parent / "../../modules/core/reading/src/test/resources/spellings.tsv"
        for written, saved in (line.split("\t") for line in table.read_text().splitlines() if not line.startswith("#")):
            with self.subTest(written):
                if saved == "refused":
                    self.assertRaises(ValueError, self.saved, [written], international=True)
                else:
                    self.assertEqual(self.saved([written]), [int(saved)])

    def test_numbers_that_were_rounded_on_the_way_are_refused(self):
        exact = pd.Series([4791230001 + 123_457 * i for i in range(30)])
        short = exact.astype("float32")
        for callers in [short.astype("category"), short.astype("float64"), short.map(lambda one: int(float(f"{one:.5E}"))), [int(float(str(one))) for one in short.array]]:
            self.assertRaisesRegex(ValueError, "lost digits|rounded", self.saved, callers, international=True)
        self.assertEqual(self.saved([4722334000, *exact], international=True), [4722334000, *exact])

    def test_a_frame_whose_numbers_are_in_its_index_is_not_taken_for_empty(self):
        calls = pd.DataFrame([PAIR], columns=["caller", "callee"]).set_index(["caller", "callee"])
        self.assertRaisesRegex(ValueError, "reset_index", tercet.Client(self.healthy()).ingest, calls, international=True)

    def test_any_call_leaves_a_node_that_pauses_during_it(self):
        woken, requests = threading.Event(), itertools.count()

        def pausing(_):
            if next(requests):
                woken.wait()
            return 200, {"live": True}

        healthy = self.serve(lambda path: (200, {"live": True} if path.startswith("/livez") else {"after": 7}))
        client = tercet.Client([self.serve(pausing), healthy])
        self.addCleanup(woken.set)
        began = time.monotonic()
        self.assertEqual(client.call("GET", "/v1/alert-feed"), {"after": 7})
        self.assertLess(time.monotonic() - began, 25)

    def test_a_batch_that_its_site_may_have_forgotten_is_not_sent_again_on_a_doubt(self):
        sent = []
        url = self.serve(lambda path: (sent.append(path), SAVED)[1], lambda _: (503, {"code": "not_ready", "detail": "it is starting"}))
        client = tercet.Client(url, patience_s=0)
        client.ingest([PAIR])
        clock = time.monotonic
        with unittest.mock.patch("time.monotonic", lambda: clock() + 7200):
            client.confirm()
        self.assertEqual(len(sent), 1)

    def test_nor_is_one_that_has_been_in_doubt_for_hours_unless_its_site_denies_it(self) -> None:
        def reply(path: str) -> tuple[int, object]:
            sent.append(path)
            return NO_GATEWAY if len(sent) == 1 else SAVED

        sent: list[str] = []
        clock = time.monotonic
        with unittest.mock.patch("time.monotonic", lambda: clock() + (3 * 3600 if sent else 0)):
            with self.assertRaisesRegex(tercet.TercetError, "in_doubt"):
                tercet.Client(self.serve(reply), patience_s=86_400).ingest([PAIR])
            self.assertEqual(len(sent), 1)
            sent.clear()
            self.assertEqual(tercet.Client(self.serve(reply, lambda _: DENIED), patience_s=86_400).ingest([PAIR]), 700)

    def test_a_new_authority_is_trusted_even_if_its_file_could_not_be_read_at_first(self) -> None:
        def read(cafile: str) -> str:
            if not is_readable:
                raise PermissionError(cafile)
            return pathlib.Path(cafile).read_text()

        def open_if_trusted(request: object, timeout: float, context: str) -> io.BytesIO:
            if "new" not in context:
                raise urllib.error.URLError("the certificate is not trusted")
            return io.BytesIO(b'{"watermark": 500}')

        with tempfile.TemporaryDirectory() as folder, unittest.mock.patch("ssl.create_default_context", read):
            ca, is_readable = pathlib.Path(folder, "ca.pem"), True
            ca.write_text("old")
            client = tercet.Client(NOBODY, ca=str(ca), patience_s=0)
            ca.write_text("old and new")
            with unittest.mock.patch("urllib.request.urlopen", open_if_trusted):
                is_readable = False
                self.assertRaisesRegex(tercet.TercetError, "not trusted", client.count)
                is_readable = True
                self.assertEqual(client.count()["watermark"], 500)

    def test_a_ranking_that_was_cut_short_says_so(self):
        client = tercet.Client(self.serve(lambda _: (200, {"watermark": 500, "subscribers": [], "cut_short": True})))
        with self.assertWarnsRegex(UserWarning, "cut short"):
            self.assertTrue(client.surges(max_contacts=2).attrs["cut_short"])

    def test_the_status_never_shows_an_earlier_watermark(self):
        client = tercet.Client(self.serve(lambda path: (200, {"live": True} if path.startswith("/livez") else {"watermark": 600})))
        self.assertEqual([client.status()["watermark"], client.watermark, client.count()["watermark"], client.status()["watermark"]], [500, 500, 600, 600])

    def test_a_status_does_not_bind_questions_to_more_than_its_site_has_counted(self):
        client = tercet.Client(self.serve(lambda path: (200, {"live": True} if path.startswith("/livez") else {"watermark": 450})))
        self.assertEqual([client.status()["watermark"], client.watermark], [450, 450])

    def test_a_client_whose_clock_is_behind_goes_by_the_time_of_the_cluster(self):
        def reply(path):
            is_late = int(path.rpartition("not_after=")[2]) < FAR_AHEAD
            return (409, {"code": "too_late", "detail": "", "outcome": "refused"}) if is_late else (200, {"stamp": FAR_AHEAD})

        self.assertEqual(tercet.Client(self.serve(reply)).ingest([PAIR]), FAR_AHEAD)

    def forgetful(self, loses_before, denial=(404, {"code": "not_found", "detail": "", "through": 1})):
        """Returns a client, and the stamps by sequence of a site that goes down and loses all at the given request."""
        saved, requests = {}, itertools.count(1)

        def reply(path):
            request = next(requests)
            if request == loses_before:
                saved.clear()
                return 503, {"code": "not_ready", "detail": "it is starting", "outcome": "refused"}
            if path.startswith("/v1/count"):
                return 200, {"watermark": request, "edges": len(saved)}
            return 200, {"stamp": saved.setdefault(urllib.parse.parse_qs(path)["sequence"][0], request)}

        def look_up(path):
            stamp = saved.get(path.rstrip("?").rpartition("/")[2])
            return (200, {"stamp": stamp}) if stamp else denial

        return tercet.Client(self.serve(reply, look_up)), saved

    def test_what_a_site_has_lost_in_an_outage_is_sent_again_and_reported(self):
        cannot_tell = (503, {"code": "not_ready", "detail": "its receipts are lost"})
        for client, saved in [self.forgetful(3), self.forgetful(3, cannot_tell)]:
            with self.assertWarnsRegex(UserWarning, "had lost 2 rows"):
                stamp = client.ingest([PAIR] * 6, batch=2)
            self.assertEqual((sorted(saved), client.resent_rows, stamp), (["1", "2", "3"], 4, max(saved.values())))

    def test_an_answer_includes_them_even_if_the_outage_went_unseen(self):
        client, saved = self.forgetful(0)
        client.ingest([PAIR])
        saved.clear()
        with unittest.mock.patch.object(tercet, "_HOLD_S", 0), self.assertWarns(UserWarning):
            self.assertEqual(client.count()["edges"], 1)

    def test_a_batch_that_the_site_has_only_forgotten_is_not_sent_again(self):
        client, saved = self.forgetful(0, (410, {"code": "history_gone", "detail": ""}))
        client.ingest([PAIR])
        saved.clear()
        self.assertEqual((client.confirm(), saved), (0, {}))

    def test_the_held_batches_fit_their_memory(self):
        client, _ = self.forgetful(0)
        with unittest.mock.patch.object(tercet, "_MOST_HELD_BYTES", 32):
            client.ingest([PAIR] * 9, batch=1)
        self.assertEqual(list(client._held), [8, 9])

    def test_a_lone_number_is_not_taken_for_a_list_of_its_digits(self):
        def echo(path):
            numbers = urllib.parse.parse_qs(urllib.parse.urlsplit(path).query)["numbers"][0]
            return 200, {"watermark": 500, "subscribers": [{"subscriber": int(one)} for one in numbers.split(",")]}

        client = tercet.Client(self.serve(echo))
        for number in ["4791234567", "+4791234567", 4791234567]:
            self.assertEqual(client.subscribers(number, at=500)["subscriber"].tolist(), [4791234567])
        with self.assertRaisesRegex(ValueError, "not an international number"):
            client.subscribers(b"4791234567", at=500)

    def test_a_batch_that_is_refused_for_its_size_is_halved_unless_it_may_have_been_saved(self):
        saved = (200, {"stamp": 700})
        narrow = (429, {"code": "buffers_full", "detail": "the links are is too narrow for this batch", "outcome": "refused"})
        too_large = (413, {"code": "too_large", "detail": "it costs too much", "outcome": "refused"})
        forbidden = (403, {"code": "forbidden", "detail": "no", "outcome": "refused"})
        replies = [narrow, too_large, saved, saved, saved, forbidden]
        client = tercet.Client(self.serve(lambda _: replies.pop(0)))
        with self.assertRaisesRegex(tercet.TercetError, "the first 6 of 8 rows are saved"):
            client.ingest([PAIR] * 8)

        replies = [(503, {"code": "in_doubt", "detail": "it is late", "outcome": "unknown"}), narrow, saved]
        self.assertEqual(client.ingest([PAIR] * 8), 700)

    def test_a_node_that_takes_no_connection_leaves_no_doubt(self):
        narrow = (429, {"code": "buffers_full", "detail": "the link is too narrow for this batch", "outcome": "refused"})
        with socket.socket() as dead:
            dead.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{dead.getsockname()[1]}"
            replies = [narrow, (200, {"stamp": 600}), (200, {"stamp": 700})]
            self.assertEqual(tercet.Client([url, self.serve(lambda _: replies.pop(0))]).ingest([PAIR] * 8), 700)

            with self.assertRaises(tercet.TercetError) as failure:
                tercet.Client(url, patience_s=0).ingest([PAIR])
            self.assertEqual((failure.exception.code, failure.exception.may_be_saved), ("no_reply", False))

    def test_nor_does_a_machine_that_drops_every_packet(self):
        # Linux ignores further callers while one is waiting to be accepted here.
        with socket.create_server(("127.0.0.1", 0), backlog=0) as deaf, socket.create_connection(deaf.getsockname()):
            with self.assertRaises(tercet.TercetError) as failure:
                tercet.Client(f"http://127.0.0.1:{deaf.getsockname()[1]}", patience_s=0).ingest([PAIR])
            self.assertEqual((failure.exception.code, failure.exception.may_be_saved), ("no_reply", False))

            deaf.settimeout(60)
            deaf.accept()[0].close()
            while not (request := self.read_next_request(deaf)).startswith(b"POST"):
                pass
            self.assertTrue(request.endswith(b"\r\n\r\n"), "the connection that is made later carries no body")

    @staticmethod
    def read_next_request(server):
        with server.accept()[0] as connection:
            connection.settimeout(60)
            return connection.makefile("rb").read()

    def test_a_frame_of_bare_digits_is_refused_unless_they_are_said_to_be_international(self):
        client = tercet.Client(self.healthy())
        text = "caller,callee\n07911123456,07911123457\n"
        with self.assertRaisesRegex(ValueError, "may be a national one"):
            client.ingest(pd.read_csv(io.StringIO(text)))
        self.assertEqual(client.ingest(pd.read_csv(io.StringIO(text.replace("07", "+447")), dtype=str)), 700)
        self.assertEqual(client.ingest(pd.read_csv(io.StringIO(text.replace("07", "447"))), international=True), 700)

    def test_so_is_a_table_of_any_other_shape(self):
        client = tercet.Client(self.healthy())
        frame = pd.read_csv(io.StringIO("caller,callee\n447911123456,447911123457\n"))
        array = frame.to_numpy()
        for table in [array, list(array), frame.to_records(index=False), frame.to_dict("list"), frame.to_dict("records")]:
            with self.assertRaisesRegex(ValueError, "may be a national one"):
                client.ingest(table)
            self.assertEqual(client.ingest(table, international=True), 700)
        with self.assertRaisesRegex(ValueError, "may be a national one"):
            client.ingest([("x", 7911123456, 7911123457)], columns=(1, 2))
        self.assertEqual(client.ingest(itertools.combinations(MEMBERS, 2)), 700)


class ClientTest(unittest.TestCase):
    def setUp(self):
        cluster = json.loads((CLUSTER / "cluster.json").read_text())
        self.url = cluster["nodes"][0]["url"]
        self.token = cluster["token"]
        self.client = tercet.Client.from_cluster(CLUSTER, patience_s=PATIENCE_S)

    def test_an_investigation_goes_from_days_to_a_case(self):
        a, b, c, d = range(65_000_009_001, 65_000_009_005)
        then = pd.Timestamp.now(tz="UTC").normalize() - pd.Timedelta(days=3)
        self.client.ingest([(a, b), (a, c), (b, c)], called_at=[then, then + pd.Timedelta(days=1), then])
        self.client.ingest([(a, d)], backfill=True)
        now = pd.Timestamp(self.client.count()["watermark"], unit="ms")

        days = self.client.days("+65 000 009 001", days=7, at=now).set_index("day")
        self.assertEqual(days.loc[str(then.date())].tolist(), [0, 2])
        self.assertEqual(days.iloc[-1].tolist(), [1, 3])
        group = self.client.group([a, b, c, d], on=then)
        self.assertEqual((group["first_seen"].isna().tolist(), group.attrs["triangles"]), ([False, True, False], 0))
        edges = self.client.export("edges", dates=True).set_index(["a", "b"])["first_seen"]
        self.assertEqual((edges[a, b], pd.isna(edges[a, d])), (then.value // 10**6, True))

        case = self.client.open_case([b, c], note="why", key="once")
        self.assertEqual(self.client.open_case([b, c], note="why", key="once")["id"], case["id"])
        self.assertEqual(self.client.near(alert=case["id"]).values.tolist(), [[a, 2, 0], [d, 0, 1]])
        self.client.add_to_list("allow", [a, d])
        self.assertLessEqual({a, d}, set(self.client.listed("allow")["subscriber"]))

    def test_frames_go_in_and_come_out(self):
        before = self.client.count()
        calls = pd.DataFrame(itertools.combinations(MEMBERS, 2), columns=["caller", "callee"]).assign(cell="x")
        calls["callee"] = "+" + calls["callee"].astype(str)

        stamp = self.client.ingest(calls, columns=("caller", "callee"), batch=25, international=True)

        after = self.client.count()
        self.assertGreaterEqual(after["watermark"], stamp)
        self.assertEqual(after["triangles"] - before["triangles"], 220)
        rows = self.client.subscribers(MEMBERS + list(range(1, 1_500)))
        self.assertEqual(rows["triangles"].tolist(), [55] * 12 + [0] * 1_499)
        self.assertGreaterEqual(rows.attrs["watermark"], after["watermark"])
        self.assertEqual(self.client.export("subscribers")["triangles"].sum(), 3 * after["triangles"])
        edges = pd.concat(self.client.export_pages("edges", limit=40))
        self.assertEqual(len(edges.drop_duplicates()), after["edges"])
        self.assertTrue(self.client.export("edges", at=before["watermark"]).query("a in @MEMBERS").empty)
        self.assertLessEqual(set(MEMBERS), set(self.client.surges(900, limit=100)["subscriber"]))
        self.assertEqual(list(self.client.rings(900).columns), ["members", "closed"])

    def test_listings_changes_watches_and_lists(self):
        a, b, c = (65_000_001_000 + i for i in range(3))
        snapshot = self.client.changes().attrs
        self.assertRaisesRegex(tercet.TercetError, "WATERMARK@CLUSTER", self.client.changes, snapshot["watermark"])
        start = snapshot["watermark"]
        self.assertRaisesRegex(tercet.TercetError, "history_gone", self.client.changes, f"{start}@another")
        stamp = self.client.ingest([(a, b), (b, c), (a, c)])

        self.assertEqual(self.client.subscriber(f"+{a}")["triangles"], 1)
        self.assertEqual(self.client.contacts(a)["subscriber"].tolist(), [b, c])
        self.assertEqual(self.client.triangles(a)["members"].tolist(), [[a, b, c]])
        self.assertEqual(self.client.history(a, window_s=1, points=2)["edges"].iloc[-1], 2)
        self.assertEqual(sorted(self.client.changes(snapshot["position"]).values.tolist()), [[a, 1, 2], [b, 1, 2], [c, 1, 2]])
        events = tercet.Client([NOBODY, self.url], self.token, patience_s=PATIENCE_S).watch([a], after=start)
        self.assertEqual(next(event for event in events if event["watermark"] >= stamp)["subscribers"][0]["triangles"], 1)
        events.close()

        self.client.add_to_list("watch", b, note="seen before", threshold=50)
        self.assertEqual(self.client.listed("watch").query("subscriber == @b")["threshold"].tolist(), [50])
        self.client.remove_from_list("watch", b)
        self.assertNotIn(b, self.client.listed("watch")["subscriber"].tolist())
        self.assertTrue(self.client.alerts(number=c + 1).empty)
        for call in [lambda: self.client.alert(10**9), lambda: self.client.edit_alert(10**9, state="fraud")]:
            self.assertRaisesRegex(tercet.TercetError, "not_found", call)
        self.assertIn("after", self.client.alert_feed())
        self.assertIn("nodes", self.client.status())
        self.assertEqual(self.client.call("GET", "/v1/written-number", text="+47 912 34 567")["subscriber"], 4791234567)

    def test_a_batch_whose_reply_is_lost_keeps_its_stamp_at_the_next_node(self):
        stamps = []
        url, token = self.url, self.token

        class LosesTheReply(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                direct = tercet.Client(url, token, patience_s=PATIENCE_S)
                query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
                stamps.append(direct._retry(lambda node: direct._request(node + "/v1/edges", query, body))["stamp"])
                direct.watermark = stamps[0] + 1
                direct.count()  # A new batch would now get a later stamp.

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), LosesTheReply) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            client = tercet.Client([f"http://127.0.0.1:{proxy.server_port}", NOBODY, url], token, patience_s=PATIENCE_S)
            self.assertEqual(client.ingest([(MEMBERS[0], MEMBERS[0])]), stamps[0])
            proxy.shutdown()

    def test_failures_say_what_became_of_the_batch(self):
        class NeverReplies(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), NeverReplies) as node:
            threading.Thread(target=node.serve_forever, daemon=True).start()
            mute = f"http://127.0.0.1:{node.server_port}"
            for first, code in [([], "unauthenticated"), ([NOBODY], "unauthenticated"), ([mute], "in_doubt")]:
                with self.assertRaises(tercet.TercetError) as caught:
                    tercet.Client([*first, self.url], "forged").ingest([PAIR])
                self.assertEqual(caught.exception.code, code)
            node.shutdown()

    def test_what_may_be_somebody_elses_number_is_refused(self):
        missing = pd.array([5, None], dtype="Int64")
        for callees in [[5, 4791234567.5], [5, None], missing, ["5", "07911123456"], ["5", "47 912"], [5, 0], [5, 10**15]]:
            with self.assertRaisesRegex(ValueError, "not an international number"):
                tercet.Client(NOBODY, patience_s=0).ingest(pd.DataFrame({"a": [1, 2], "b": callees}), any_id=True)

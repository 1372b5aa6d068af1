"""A view through a reorg, `repair`, `apply` and a restart, in the API, an export and the copy."""

import json
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg

from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.scripted_chain import build_address, build_log
from tests.query.views.local_views import format_views

CONTRACT = build_address(0)
TOTALS = (
    "SELECT note, sum(amount) AS total, [min(note)] AS notes{} FROM Token_Paid GROUP BY ALL HAVING total <> 0"
)
MISMATCH_QUERY = """
    SELECT count(*) FROM main.totals FULL JOIN (
        SELECT note, sum(amount) AS total FROM main.token_paid
        WHERE block_number <= (SELECT watermark FROM chainfill.views) GROUP BY 1 HAVING sum(amount) <> 0
    ) AS events USING (note)
    WHERE totals.total IS DISTINCT FROM events.total
        AND (SELECT watermark FROM chainfill.views) <= (SELECT watermark FROM chainfill.chains)"""


def test_view_follows_every_change(testbed, copy):
    chain, payments = testbed.start_scripted_chain(head_block=200, finality_depth=50), []
    sources = f"""{chain.format_config("main")}
        [sources.Token]
        events = ["Paid(string note, int256 amount)"]
        chains.main.addresses = ["{CONTRACT}"]"""

    def add_payment(block_number, note, amount):
        payments.append((block_number, note, amount))
        log = build_log(CONTRACT, "Paid(string,int256)", types=["string", "int256"], values=[note, amount])
        chain.add_log(block_number, log)

    def check_totals():
        totals = Counter()
        for _, note, amount in payments:
            totals[note] += amount
        expected = sorted((note, total) for note, total in totals.items() if total)
        head_hash = chain.get_block_hash(chain.head_block)
        indexer.wait_for_status(lambda status: status["watermark_hash"] == head_hash, "the head")
        rows = indexer.api.get("views/totals", timeout=120)["rows"]
        assert [(row["note"], int(row["total"])) for row in rows] == expected
        expected = [
            (text, total, [text]) for note, total in expected for text in [note.replace("\0", "\ufffd")]
        ]

        def is_copied():
            copy.sinks[-1].check_running()
            if not copy.run_query("SELECT 1 WHERE to_regclass('main.totals') IS NOT NULL"):
                return False
            query = "SELECT note, total, notes, watermark FROM main.totals, chainfill.views ORDER BY note"
            return [tuple(row.values()) for row in copy.run_query(query)] == [
                (*row, chain.head_block) for row in expected
            ]

        wait_until(is_copied, "the view in the copy", timeout=120)
        return rows

    def count_mixed_snapshots():
        with psycopg.connect(copy.server.url, autocommit=True) as connection:
            counts = [connection.execute(MISMATCH_QUERY).fetchall()[0][0]]
            while not is_done.wait(0.002):
                counts.append(connection.execute(MISMATCH_QUERY).fetchall()[0][0])
        return sum(map(bool, counts))

    for payment in (5, "a", 2**200), (6, "b", 3), (160, "c\0\\u0000'", -1), (190, "a", 1):
        add_payment(*payment)
    indexer = testbed.start_indexer(testbed.write_config(sources + format_views(totals=TOTALS.format(""))))
    copy.start_sink(indexer.api.url)
    check_totals()
    copy.run_query("CREATE INDEX by_total ON main.totals (total)")

    is_done = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        mixed_count = executor.submit(count_mixed_snapshots)
        try:
            for payment in (201, "b", -3), (202, "d", 4), (203, "a", 5):
                add_payment(*payment)
            chain.head_block = 203
            check_totals()
            with chain._lock:
                chain.reorganize(200)
                del payments[-3:]
                add_payment(202, "e", 6)
            check_totals()
        finally:
            is_done.set()
    assert mixed_count.result() == 0

    add_payment(50, "b", 7)
    assert run_repair(indexer, "main", 50, 50).returncode == 0
    check_totals()

    copy.kill_sinks()
    views = format_views(totals=TOTALS.format(", count(*) AS payment_count"))
    assert "views.totals changed" in apply_config(testbed, indexer, sources + views, "--wait")
    add_payment(204, "b", 1)
    chain.head_block = 204
    copy.start_sink(indexer.api.url)
    rows = check_totals()
    assert copy.run_query("SELECT sum(payment_count) FROM main.totals") == [{"sum": len(payments)}]
    assert copy.run_query("SELECT 1 FROM pg_indexes WHERE indexname = 'by_total'")

    path = testbed.directory / "totals.ndjson"
    subprocess.run(
        [*CHAINFILL_COMMAND, "export", path, "--view", "totals", "--url", indexer.api.url], check=True
    )
    assert list(map(json.loads, path.read_text().splitlines())) == [row | {"chain": "main"} for row in rows]

    apply_config(testbed, indexer, sources, "--wait")
    wait_until(
        lambda: copy.run_query("SELECT 1 WHERE to_regclass('main.totals') IS NULL"), "the drop", timeout=120
    )


def test_view_with_reserved_names_and_extreme_times_is_copied(testbed, copy):
    chain = testbed.start_scripted_chain(head_block=20)
    for days in -800_000, -100_000_000:
        chain.add_log(5, build_log(CONTRACT, "Due(int32)", types=["int32"], values=[days]))
    sql = """SELECT DATE '1970-01-01' + days::INT AS xmin, max(days) AS xmin_argument,
        max(TIMESTAMP '1970-01-01' + to_days(days::INT)) AS due_time FROM Token_Due GROUP BY ALL"""
    source = f'[sources.Token]\nevents = ["Due(int32 days)"]\nchains.main.addresses = ["{CONTRACT}"]\n'
    config = chain.format_config("main") + source + format_views(dates=sql)
    copy.start_sink(testbed.start_indexer(testbed.write_config(config)).api.url)

    def read_rows():
        query = "SELECT xmin_argument_::text, due_time::date::text FROM main.dates ORDER BY xmin_argument"
        return copy.run_query("SELECT 1 WHERE to_regclass('main.dates') IS NOT NULL") and copy.run_query(
            query
        )

    rows = wait_until(read_rows, "the view in the copy", timeout=120)
    assert [list(row.values()) for row in rows] == [["-infinity"] * 2, ["0222-09-04 BC"] * 2]

"""A table that the sink cannot write stops no other, and a timeout stops no table."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg
import pytest

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.scripted_chain import build_log
from tests.sinks.test_postgres_recovery import EVENTS, chain, indexer, list_pings, wait_for_copy  # noqa: F401
from tests.sinks.test_postgres_tables import CONTRACT, add_ping, build_config

# ruff: noqa: F811 (imported fixtures)


def add_label(chain, block_number):
    chain.add_log(block_number, build_log(CONTRACT, "Named(string)", types=["string"], values=["label"]))


def mine_both_events(chain):
    add_ping(chain, chain.head_block + 1)
    add_label(chain, chain.head_block + 1)
    chain.head_block += 1


def read_watermarks(copy):
    for sink in copy.sinks:
        sink.check_running()
    return dict(map(dict.values, copy.run_query("SELECT table_name, watermark FROM chainfill.tables")))


def wait_for_watermarks(copy, **expected):
    wait_until(lambda: read_watermarks(copy) == expected, f"the watermarks {expected}")


def wait_for_log(copy, text):
    wait_until(lambda: text in copy.sinks[-1].read_log(), f"{text!r} in the sink's log")


def read_chain_row(copy):
    return copy.run_query("SELECT watermark, updated_at FROM chainfill.chains")[0]


def has_table(copy, name):
    return bool(copy.run_query("SELECT 1 WHERE to_regclass(%s) IS NOT NULL", f"main.{name}"))


@pytest.fixture
def sink(copy, chain, indexer, monkeypatch):
    """Runs as an ordinary role, and is current."""
    copy.run_query("CREATE ROLE writer LOGIN; GRANT CREATE ON DATABASE postgres TO writer")
    with monkeypatch.context() as patch:
        patch.setattr(copy.server, "url", copy.server.url.replace("postgres@", "writer@"))
        sink = copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    return sink


@contextlib.contextmanager
def block_pings(copy, cause):
    if cause == "privilege":
        copy.run_query("REVOKE ALL ON main.token_ping FROM writer")
        yield
        copy.run_query("GRANT ALL ON main.token_ping TO writer")
    else:
        with psycopg.connect(copy.server.url) as connection:
            connection.execute(f"LOCK TABLE main.token_ping IN {cause} MODE")
            yield


@pytest.mark.parametrize("cause", ["ACCESS EXCLUSIVE", "privilege"])
def test_other_tables_follow_the_head_and_its_reorgs(copy, chain, indexer, sink, cause):
    with block_pings(copy, cause):
        mine_both_events(chain)
        wait_for_watermarks(copy, token_ping=100, token_named=101)
        wait_for_log(copy, "table token_ping is blocked")
        chain_row = read_chain_row(copy)
        chain.reorganize(100)
        mine_both_events(chain)
        wait_for_watermarks(copy, token_ping=100, token_named=102)
        assert copy.run_query("SELECT block_number FROM main.token_named") == [{"block_number": 102}]
        assert read_chain_row(copy) == chain_row and chain_row["watermark"] == 100

    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [5, 50, 102]


def test_locked_table_never_has_another_branch_than_the_others(copy, chain, indexer, sink):
    mine_both_events(chain)
    wait_for_copy(copy, chain, indexer)
    with block_pings(copy, "SHARE"):
        chain.reorganize(100)
        mine_both_events(chain)
        wait_for_log(copy, "all tables wait for table token_ping")
        assert copy.run_query("SELECT block_number FROM main.token_named") == [{"block_number": 101}]

    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [5, 50, 102]


def test_repair_of_a_locked_table_outlasts_the_sink(copy, chain, indexer, sink):
    query = "SELECT xmin::text FROM main.token_ping WHERE block_number = 50"
    row_version = copy.run_query(query)
    with block_pings(copy, "SHARE"):
        add_ping(chain, 20)
        assert run_repair(indexer, "main", 20, 20).returncode == 0
        chain.reorganize(95)
        mine_both_events(chain)
        wait_for_watermarks(copy, token_ping=19, token_named=101)
        copy.kill_sinks()

    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [5, 20, 50, 101]
    assert copy.run_query(query) == row_version
    assert copy.run_query("SELECT * FROM chainfill.backlogs") == []


@pytest.mark.parametrize("ending", ["drop the view", "rename back", "replace the table"])
def test_view_keeps_the_table_of_a_renamed_source(testbed, copy, chain, indexer, sink, ending):
    mine_both_events(chain)
    wait_for_copy(copy, chain, indexer)
    copy.run_query("CREATE VIEW pings AS SELECT first FROM main.token_ping")

    apply_config(testbed, indexer, build_config(chain, EVENTS, ["Coin"]), "--wait")
    wait_for_copy(copy, chain, indexer)
    assert read_watermarks(copy) == {"coin_ping": 101, "coin_named": 101}
    assert "table token_ping is blocked" in sink.read_log() and "view pings" in sink.read_log()
    assert list_pings(copy) == [5, 50, 101] and not has_table(copy, "token_named")
    chain.reorganize(100)
    mine_both_events(chain)
    wait_for_watermarks(copy, coin_ping=102, coin_named=102)
    assert list_pings(copy) == [5, 50]

    if ending == "drop the view":
        copy.run_query("DROP VIEW pings")
        wait_until(lambda: not has_table(copy, "token_ping"), "the table to be dropped")
    elif ending == "rename back":
        apply_config(testbed, indexer, build_config(chain, EVENTS), "--wait")
        wait_for_copy(copy, chain, indexer)
        assert [row["first"] for row in copy.run_query("SELECT * FROM pings ORDER BY 1")] == [5, 50, 102]
    else:
        copy.run_query(
            "DROP TABLE main.token_ping CASCADE; CREATE TABLE main.token_ping AS SELECT 7 AS first"
        )
        wait_until(lambda: not copy.run_query("SELECT 1 FROM chainfill.backlogs"), "the backlog to end")
        assert list_pings(copy) == [7]


def test_tables_that_cannot_be_altered_or_created_have_no_watermark(testbed, copy, chain, indexer, sink):
    copy.run_query("CREATE VIEW pings AS SELECT first FROM main.token_ping")
    copy.run_query("CREATE TABLE main.token_pong AS SELECT 1 AS kept")
    chain.add_log(60, build_log(CONTRACT, "Ping(bool)", types=["bool"], values=[True]))

    apply_config(testbed, indexer, build_config(chain, ["Ping(bool first)", EVENTS[1], "Pong()"]), "--wait")
    mine_both_events(chain)
    wait_for_watermarks(copy, token_ping=None, token_pong=None, token_named=101)
    assert read_chain_row(copy)["watermark"] is None
    assert list_pings(copy) == [5, 50]
    assert copy.run_query("SELECT * FROM main.token_pong") == [{"kept": 1}]

    copy.run_query("DROP VIEW pings; DROP TABLE main.token_pong")
    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [True]


def test_loads_and_deletions_shrink_until_they_fit_into_a_timeout(testbed, copy, chain, indexer, sink):
    """The trigger ends a transaction as `transaction_timeout` does, but by its rows and in any version."""
    copy.run_query("""
        CREATE FUNCTION limit_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config('test.rows', concat(current_setting('test.rows', true), 'x'), true);
            IF length(current_setting('test.rows')) > 8 THEN
                RAISE 'terminating connection due to transaction timeout' USING ERRCODE = '25P04';
            END IF;
            RETURN coalesce(NEW, OLD);
        END $$;
        CREATE TRIGGER limit_rows BEFORE INSERT OR DELETE ON main.token_ping
            FOR EACH ROW EXECUTE FUNCTION limit_rows()
    """)
    for block_number in range(101, 131):
        add_ping(chain, block_number)
    chain.head_block = 130
    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [5, 50, *range(101, 131)]

    apply_config(testbed, indexer, build_config(chain, ["Ping(uint8 second)", EVENTS[1]]), "--wait")
    wait_for_copy(copy, chain, indexer)
    rows = copy.run_query("SELECT second FROM main.token_ping ORDER BY 1")
    assert [row["second"] for row in rows] == [5, 50, *range(101, 131)]


def test_copy_from_before_backlogs_goes_on(copy, chain, indexer, sink):
    copy.kill_sinks()
    copy.run_query("DROP TABLE chainfill.backlogs")
    row_versions = copy.run_query("SELECT xmin::text FROM main.token_ping")
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    assert copy.run_query("SELECT xmin::text FROM main.token_ping") == row_versions


def test_sink_waits_for_an_api_that_is_not_ready(testbed, copy):
    unavailable = 503, {"error": {"code": "unavailable", "message": "The chain is not loaded."}}
    replies = [unavailable, unavailable, (200, {"chains": []}), (200, {"chains": [{"chain": "main"}]})]
    paths = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            status, body = replies.pop(0) if replies else unavailable
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        testbed.call_on_exit(server.shutdown)
        sink = copy.start_sink(f"http://127.0.0.1:{server.server_port}", "--chain", "main")

        def has_asked_twice_for_changes():
            sink.check_running()
            return sum("/main/changes" in path for path in paths) > 1

        wait_until(has_asked_twice_for_changes, "two requests for changes")

"""The sink when its database, its connections or its indexer are not what they were."""

import os
import random
import shutil
import socket
import ssl
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from chainfill import api_requests
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.sinks.feed_client import POLL_SECONDS, FeedClient
from chainfill.sinks.postgres import follower, writer
from chainfill.sinks.postgres.connection import open_connection
from chainfill.sinks.postgres.schema import ChainSchema
from chainfill.table_feed import ChangedBlocks
from chainfill.testbed.ports import PortRange
from chainfill.testbed.processes import CHAINFILL_COMMAND, BackgroundProcess
from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_refetched_rows import TOKENS, build_ping, format_source
from tests.harness.scripted_chain import build_log
from tests.sinks.test_postgres_tables import CONTRACT, add_ping, build_config

EVENTS = ["Ping(uint8 first)", "Named(string label)"]
PGBOUNCER_PATH = shutil.which("pgbouncer", path=f"{os.environ['PATH']}{os.pathsep}/usr/sbin")
requires_pgbouncer = pytest.mark.skipif(
    not (PGBOUNCER_PATH or os.environ.get("CI")), reason="PgBouncer is not installed"
)


@pytest.fixture
def chain(testbed):
    chain = testbed.start_scripted_chain(head_block=100, finality_depth=10)
    for block_number in (5, 50):
        add_ping(chain, block_number)
    return chain


@pytest.fixture
def indexer(testbed, chain):
    return testbed.start_indexer(testbed.write_config(build_config(chain, EVENTS)))


def wait_for_copy(copy, chain, indexer):
    copy.wait_for_status(indexer.wait_for_watermark(chain.head_block))


def list_pings(copy):
    return [row["first"] for row in copy.run_query("SELECT first FROM main.token_ping ORDER BY 1")]


def test_rows_that_the_database_has_lost_are_loaded_again(copy, chain, indexer):
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)

    # A promoted standby that lacks the last load has the same fencing token.
    copy.run_query(
        "DELETE FROM main.token_ping WHERE block_number > 20; UPDATE chainfill.tables SET watermark = 20"
    )
    chain.head_block += 5

    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [5, 50]


def test_value_that_an_index_refuses_ends_the_sink(copy, chain, indexer):
    sink = copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    copy.run_query("CREATE INDEX ON main.token_named (label)")
    label = random.Random(1).randbytes(4000).hex()
    chain.add_log(101, build_log(CONTRACT, "Named(string)", types=["string"], values=[label]))
    chain.head_block += 1

    assert sink.wait(30) == 1
    assert "index row" in sink.read_log()


def test_revoked_right_to_connect_ends_the_sink(copy, chain, indexer, monkeypatch):
    copy.run_query("CREATE ROLE writer LOGIN; GRANT CREATE ON DATABASE postgres TO writer")
    with monkeypatch.context() as patch:
        patch.setattr(copy.server, "url", copy.server.url.replace("postgres@", "writer@"))
        sink = copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)

    copy.run_query("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
    copy.run_query("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'writer'")

    assert sink.wait(30) == 1
    assert "permission denied" in sink.read_log()


def test_login_that_pg_hba_conf_rejects_ends_the_sink(copy, chain, indexer, monkeypatch):
    copy.run_query("CREATE ROLE writer LOGIN; GRANT CREATE ON DATABASE postgres TO writer")
    with monkeypatch.context() as patch:
        patch.setattr(copy.server, "url", copy.server.url.replace("postgres@", "writer@"))
        sink = copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)

    path = Path(copy.run_query("SHOW hba_file")[0]["hba_file"])
    path.write_text(f"host all writer all reject\n{path.read_text()}")
    copy.run_query("SELECT pg_reload_conf()")

    def is_login_rejected():
        copy.run_query("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'writer'")
        return "pg_hba.conf rejects" in sink.read_log()

    wait_until(is_login_rejected, "a rejected login", interval=1)
    assert sink.wait(30) == 1


def test_updated_at_of_a_finalized_copy_stops_with_the_chain(copy, chain, indexer):
    copy.start_sink(indexer.api.url, "--finalized")
    copy.wait_for_status(indexer.wait_for_head() | {"watermark": 90})
    chain.answer = lambda request: {"id": request["id"], "error": {"code": -32603, "message": "down"}}
    expiry_time = time.time() + MAX_REPORT_AGE_SECONDS

    time.sleep(MAX_REPORT_AGE_SECONDS + 3 * POLL_SECONDS)

    assert copy.read_snapshot("main")[0]["updated_at"].timestamp() < expiry_time + POLL_SECONDS


@pytest.mark.parametrize("name", ["First", "renamed"])
def test_index_survives_a_change_of_letter_case(testbed, copy, chain, indexer, name):
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    copy.run_query("CREATE INDEX by_first ON main.token_ping (first)")

    apply_config(testbed, indexer, build_config(chain, [f"Ping(uint8 {name})"]), "--wait")

    wait_for_copy(copy, chain, indexer)
    assert copy.run_query("SELECT 1 FROM pg_indexes WHERE indexname = 'by_first'")
    rows = copy.run_query(f"SELECT {name} AS value FROM main.token_ping ORDER BY 1")
    assert [row["value"] for row in rows] == [5, 50]


def start_pooled_sink(testbed, copy, indexer):
    ports = PortRange()
    testbed.call_on_exit(ports.release)
    (users_path := testbed.directory / "users.txt").write_text('"writer" ""\n')
    (config_path := testbed.directory / "pgbouncer.ini").write_text(f"""
[databases]
postgres = host=127.0.0.1 port={psycopg.conninfo.conninfo_to_dict(copy.server.url)["port"]}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {ports.first_port}
unix_socket_dir =
auth_type = trust
auth_file = {users_path}
pool_mode = transaction
server_reset_query_always = 1
""")
    prefix = ["unshare", "--user", "--map-user=1000", "--map-group=1000"] if os.geteuid() == 0 else []
    pooler = BackgroundProcess([*prefix, PGBOUNCER_PATH, config_path], testbed.directory / "pgbouncer.log")
    testbed.call_on_exit(pooler.kill)
    wait_until(lambda: "process up" in pooler.read_log(), "PgBouncer to start")
    dsn = f"postgresql://writer@127.0.0.1:{ports.first_port}/postgres"
    command = [*CHAINFILL_COMMAND, "sink", "postgres", dsn, "--url", indexer.api.url]
    copy.sinks.append(BackgroundProcess(command, testbed.directory / "sink.log"))


@requires_pgbouncer
def test_sink_follows_the_head_through_a_transaction_pooler(testbed, copy, chain, indexer):
    copy.run_query("ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'")
    copy.run_query("CREATE ROLE writer SUPERUSER LOGIN; ALTER ROLE writer SET DateStyle = 'SQL, DMY'")
    start_pooled_sink(testbed, copy, indexer)

    for _ in range(3):
        wait_for_copy(copy, chain, indexer)
        chain.head_block += 1

    rows = copy.run_query("SELECT block_timestamp FROM main.token_ping ORDER BY 1")
    assert [row["block_timestamp"].timestamp() for row in rows] == list(map(chain.get_timestamp, (5, 50)))


@pytest.mark.parametrize(("max_block_count", "expected_watermark"), [(30, 49), (100, 100)])
def test_long_replacement_lowers_only_its_own_watermark(
    copy, chain, indexer, monkeypatch, max_block_count, expected_watermark
):
    monkeypatch.setattr(writer, "MAX_SHARED_BLOCKS", max_block_count)
    indexer.wait_for_head()
    monkeypatch.setattr(follower, "HEAD_LOAD_SECONDS", 0)
    snapshots = []

    class ChangingClient(FeedClient):
        def fetch_update(self, cursor, waits_for_change):
            update = super().fetch_update(cursor, waits_for_change=False)
            if waits_for_change and snapshots:
                raise KeyboardInterrupt
            if waits_for_change:
                update.tables[0].changed_blocks.append(ChangedBlocks(0, 60))
            return update

        def stream_rows(self, update, tables, first_block, last_block):
            if snapshots or tables[0].changed_blocks == [ChangedBlocks(0, 60)]:
                snapshots.append({name: table[0] for name, table in copy.read_snapshot("main")[1].items()})
            with closing(super().stream_rows(update, tables, first_block, last_block)) as batches:
                yield from batches

    with pytest.raises(KeyboardInterrupt):
        follower.ChainFollower(copy.server.url, ChangingClient(indexer.api.url, None, "main", False), 4).run()

    assert snapshots[-1] == {"token_ping": expected_watermark, "token_named": 100}
    assert list_pings(copy) == [5, 50]


def test_reload_advances_although_each_load_of_the_head_passes_its_deadline(
    copy, chain, indexer, monkeypatch
):
    monkeypatch.setattr("chainfill.sinks.planner.MAX_SHARED_BLOCKS", 30)
    monkeypatch.setattr(follower, "HEAD_LOAD_SECONDS", 0)
    indexer.wait_for_head()

    class GrowingClient(FeedClient):
        def fetch_update(self, cursor, waits_for_change):
            if chain.head_block == 110:
                raise KeyboardInterrupt
            chain.head_block += 1
            indexer.wait_for_watermark(chain.head_block)
            update = super().fetch_update(cursor, waits_for_change=False)
            if chain.head_block == 104:
                update.tables[0].changed_blocks.append(ChangedBlocks(0, None))
            return update

    with pytest.raises(KeyboardInterrupt):
        follower.ChainFollower(copy.server.url, GrowingClient(indexer.api.url, None, "main", False), 1).run()

    assert list_pings(copy) == [5, 50]


def test_two_logs_at_one_position_extend_the_key_of_their_table(testbed, copy, chain):
    first = chain.add_log(30, build_ping(TOKENS[0]))
    position = {key: first[key] for key in ("transactionHash", "transactionIndex", "logIndex")}
    chain.add_log(30, build_ping(TOKENS[1])).update(position)
    config = chain.format_config("main")
    indexer = testbed.start_indexer(testbed.write_config(config + format_source("Token", TOKENS[:1])))
    sink = copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)

    apply_config(testbed, indexer, config + format_source("Token", TOKENS[:2]), "--wait")

    def has_both_logs():
        sink.check_running()
        return len(copy.run_query("SELECT address FROM main.token_ping WHERE block_number = 30")) == 2

    wait_until(has_both_logs, "both logs")


def test_violation_of_a_users_unique_index_ends_the_sink(copy, chain, indexer):
    sink = copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    copy.run_query("CREATE UNIQUE INDEX ON main.token_ping (first)")

    chain.add_log(101, build_log(CONTRACT, "Ping(uint8)", types=["uint8"], values=[5]))
    chain.head_block = 101

    assert sink.wait(30) == 1
    assert "duplicate key" in sink.read_log()


def test_both_ends_of_a_connection_limit_the_time_of_unacknowledged_data(copy):
    with (
        open_connection(copy.server.url) as connection,
        socket.socket(fileno=os.dup(connection.fileno())) as peer,
    ):
        assert 0 < peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) <= 30_000
        with ChainSchema(connection, "main").open_transaction([]):
            [(timeout,)] = connection.execute("SELECT current_setting('tcp_user_timeout')::int")
        assert 0 < timeout <= 30_000


def test_transaction_needs_no_access_to_pg_settings(copy):
    with open_connection(copy.server.url) as connection:
        connection.execute("REVOKE SELECT ON pg_settings FROM PUBLIC; CREATE ROLE writer")
        connection.execute("GRANT CREATE ON DATABASE postgres TO writer; SET ROLE writer")
        with ChainSchema(connection, "main").open_transaction([]):
            assert connection.execute("SHOW tcp_user_timeout").fetchone() != ("0",)


def test_copy_finishes_although_the_server_accepts_no_data_for_the_timeout(copy, chain, indexer, testbed):
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    copy.kill_sinks()
    copy.run_query(
        "CREATE FUNCTION delay_insert() RETURNS trigger LANGUAGE plpgsql"
        " AS 'BEGIN PERFORM pg_sleep(3); RETURN NULL; END';"
        "CREATE TRIGGER delay BEFORE INSERT ON main.token_named EXECUTE FUNCTION delay_insert()"
    )
    label = "x" * 8_000_000  # More than the socket buffers hold.
    chain.add_log(101, build_log(CONTRACT, "Named(string)", types=["string"], values=[label]))
    chain.head_block = 101
    indexer.wait_for_watermark(101)

    dsn = make_conninfo(copy.server.url, tcp_user_timeout=1000)
    command = [*CHAINFILL_COMMAND, "sink", "postgres", dsn, "--url", indexer.api.url]
    copy.sinks.append(BackgroundProcess(command, testbed.directory / "sink.log"))

    query = "SELECT length(label) FROM main.token_named"
    assert wait_until(lambda: copy.run_query(query), "the row", timeout=60) == [{"length": len(label)}]
    wait_for_copy(copy, chain, indexer)


def test_sink_reads_the_local_key_again_after_a_restart_of_the_node(copy, chain, indexer):
    indexer.wait_for_watermark(chain.head_block)
    copy.start_sink(indexer.api.url, "--data-dir", str(indexer.data_directory))
    wait_for_copy(copy, chain, indexer)

    assert indexer.stop() == 0
    add_ping(chain, 101)
    chain.head_block = 101
    indexer.start()

    wait_for_copy(copy, chain, indexer)
    assert list_pings(copy) == [5, 50, 101]


def test_broken_tls_record_is_an_error_that_the_sink_retries(monkeypatch):
    connection = Mock(getresponse=Mock(side_effect=ssl.SSLError("record layer failure")))
    monkeypatch.setattr(api_requests, "_open_connection", lambda *_: connection)
    with pytest.raises(api_requests.ApiRequestError):
        api_requests.request_json("https://127.0.0.1", None, "/v1/chains")


@requires_pgbouncer
def test_sink_retries_a_copy_that_is_terminated_behind_a_pooler(testbed, copy, chain, indexer):
    copy.run_query("CREATE ROLE writer SUPERUSER LOGIN")
    start_pooled_sink(testbed, copy, indexer)
    wait_for_copy(copy, chain, indexer)
    copy.run_query("""
        CREATE SEQUENCE attempts;
        CREATE FUNCTION terminate_first_attempt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF nextval('public.attempts') = 1 THEN PERFORM pg_terminate_backend(pg_backend_pid()); END IF;
            RETURN NULL;
        END $$;
        CREATE TRIGGER terminate AFTER INSERT ON main.token_ping EXECUTE FUNCTION terminate_first_attempt()
    """)
    add_ping(chain, 101)
    chain.head_block += 1

    wait_for_copy(copy, chain, indexer)

    assert list_pings(copy) == [5, 50, 101]
    assert copy.run_query("SELECT last_value FROM attempts")[0]["last_value"] > 1


def test_updated_at_stays_until_every_table_has_reached_to_block(copy, chain, indexer):
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    copy.kill_sinks()
    client = FeedClient(indexer.api.url, None, "main", False)
    update = client.fetch_update(None, waits_for_change=False)
    with open_connection(copy.server.url) as connection:
        schema = ChainSchema(connection, "main")
        for missing_block_count in 1, 0:
            update.to_block, update.is_current = chain.head_block + missing_block_count, True
            schema.save_update_time(update, update_time := schema.read_time())
            [row] = copy.run_query("SELECT updated_at FROM chainfill.chains")
            assert (row["updated_at"] == update_time) == (missing_block_count == 0)


def test_updated_at_follows_a_table_that_always_trails(copy, chain, indexer):
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)
    copy.kill_sinks()
    with open_connection(copy.server.url) as connection:
        schema, times = ChainSchema(connection, "main"), []
        update = FeedClient(indexer.api.url, None, "main", False).fetch_update(schema.cursor, False)
        for index in range(4):
            update.to_block, update.is_current = chain.head_block + index + 2, True
            with schema.open_transaction(update.tables):
                schema.save_watermarks(dict.fromkeys(schema.list_tables(), update.to_block - 2))
            times.append(schema.read_time())
            schema.save_update_time(update, times[-1])

    assert copy.run_query("SELECT updated_at FROM chainfill.chains") == [{"updated_at": times[1]}]


def test_renamed_system_column_does_not_collide_with_an_argument(testbed, copy, chain):
    chain.add_log(7, build_log(CONTRACT, "Pair(uint8,uint8)", types=["uint8", "uint8"], values=[1, 2]))
    config = build_config(chain, ["Pair(uint8 xmin, uint8 xmin_argument)"])
    indexer = testbed.start_indexer(testbed.write_config(config))
    copy.start_sink(indexer.api.url)
    wait_for_copy(copy, chain, indexer)

    [row] = copy.run_query("SELECT * FROM main.token_pair")
    assert (row["xmin_argument_"], row["xmin_argument"]) == (1, 2)

"""No commit leaves a view and the event table on two branches, and a failing view stops no other table."""

import json
import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_apply import apply_config
from tests.end_to_end.test_repair import run_repair
from tests.harness.scripted_chain import build_address, build_log
from tests.query.views.local_views import format_views

CONTRACT = build_address(0)
VIEW_NAMES = "first_view", "second_view"
VIEW_SQL = "SELECT block_number, block_hash, count(*) AS event_count FROM Token_Ping GROUP BY ALL"
REFUSAL = b'{"error": {"code": "unavailable", "message": "No."}}'
MONITOR_STATEMENTS = """
CREATE TABLE mixed_blocks (block_number bigint);
CREATE FUNCTION record_mixed_blocks() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO mixed_blocks SELECT block_number
    FROM (TABLE main.first_view UNION ALL TABLE main.second_view) AS views
    JOIN main.token_ping USING (block_number) WHERE views.block_hash <> token_ping.block_hash;
    RETURN NULL;
END $$;
"""
TRIGGER_STATEMENT = """
CREATE CONSTRAINT TRIGGER monitor AFTER INSERT ON main.{} INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION record_mixed_blocks();
"""


class ApiProxy(ThreadingHTTPServer):
    """`alter_view_response` gets the status and the body of each response for `first_view`."""

    def __init__(self, target_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_url, self.url = target_url, f"http://127.0.0.1:{self.server_port}"
        self.alter_view_response = lambda *response: response
        self.is_refused = lambda _: False
        self.is_released = threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self):
        self.is_released.set()
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        pass  # The sink may have stopped waiting.


class ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        try:
            response = urllib.request.urlopen(self.server.target_url + self.path, content)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            status, body = response.status, response.read()
        if "/events?" in self.path and self.server.is_refused(self.path):
            status, body = 503, REFUSAL
        if "/first_view/" in self.path:
            status, body = self.server.alter_view_response(status, body)
        self.send_response(status)
        self.send_header("Chainfill-Config-Version", response.headers.get("Chainfill-Config-Version", ""))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = forward_request  # noqa: N815

    def log_message(self, *_):
        pass


class MonitoredCopy:
    def __init__(self, testbed, copy):
        self.copy, self.chain = copy, testbed.start_scripted_chain(head_block=100, finality_depth=50)
        self.mine_blocks(5)
        source = f'[sources.Token]\nevents = ["Ping()", "Pong()"]\nchains.main.addresses = ["{CONTRACT}"]\n'
        views = format_views(**dict.fromkeys(VIEW_NAMES, VIEW_SQL))
        self.config_path = testbed.write_config(self.chain.format_config("main") + source + views)
        self.indexer = testbed.start_indexer(self.config_path)
        self.proxy = ApiProxy(self.indexer.api.url)
        testbed.call_on_exit(self.proxy.close)
        copy.start_sink(self.proxy.url)
        self.wait_for_head()
        triggers = map(TRIGGER_STATEMENT.format, ["token_ping", *VIEW_NAMES])
        copy.run_query(MONITOR_STATEMENTS + "".join(triggers))

    def mine_blocks(self, count, abandoned_count=0):
        with self.chain._lock:
            ancestor_block = self.chain.head_block - abandoned_count
            if abandoned_count:
                self.chain.reorganize(ancestor_block)
            for number in range(ancestor_block + 1, ancestor_block + count + 1):
                self.chain.add_log(number, build_log(CONTRACT, "Ping()"))
            self.chain.head_block = ancestor_block + count

    def wait_for_head(self, table_names=("token_ping", *VIEW_NAMES)):
        expected = [self.chain.get_block_hash(number) for number in range(101, self.chain.head_block + 1)]

        def has_head(name):
            if not self.copy.run_query("SELECT 1 WHERE to_regclass(%s) IS NOT NULL", f"main.{name}"):
                return False
            rows = self.copy.run_query(f"SELECT block_hash FROM main.{name} ORDER BY block_number")
            return [row["block_hash"] for row in rows] == expected

        wait_until(lambda: all(map(has_head, table_names)), f"the head in {table_names}", timeout=90)

    def check_commits(self):
        self.wait_for_head()
        assert self.copy.run_query("SELECT DISTINCT * FROM mixed_blocks") == []


@pytest.fixture
def monitored(testbed, copy):
    return MonitoredCopy(testbed, copy)


def test_views_leave_the_branch_of_another_deployment_first(testbed, monitored):
    monitored.indexer.close()
    monitored.mine_blocks(4, abandoned_count=3)
    other_indexer = testbed.start_indexer(monitored.config_path, name="other")
    other_indexer.wait_for_watermark(monitored.chain.head_block)
    monitored.proxy.target_url = other_indexer.api.url
    monitored.check_commits()


def test_delayed_sink_does_not_commit_the_abandoned_block_of_a_view(monitored):
    def delay_new_block(status, body):
        if status == 200 and any(group[1] == 106 for group in json.loads(body)["groups"]):
            is_delayed.set()
            proxy.is_released.wait(120)
        return status, body

    proxy, is_delayed = monitored.proxy, threading.Event()
    proxy.alter_view_response = delay_new_block
    monitored.mine_blocks(1)
    assert is_delayed.wait(90)
    monitored.copy.start_sink(monitored.indexer.api.url)
    monitored.mine_blocks(2, abandoned_count=1)
    monitored.wait_for_head(["token_ping"])
    proxy.is_released.set()
    monitored.check_commits()


@pytest.mark.parametrize("failure", ["unavailable", "rate limited", "no response"])
def test_failing_view_holds_back_no_other_table_in_a_reorg(monitored, failure):
    def fail_response(status, body):
        if failure == "no response":
            proxy.is_released.wait(120)
        if proxy.is_released.is_set():
            return status, body
        return 429 if failure == "rate limited" else 503, REFUSAL

    proxy = monitored.proxy
    proxy.alter_view_response = fail_response
    monitored.mine_blocks(1)
    monitored.wait_for_head(["token_ping", "second_view"])
    monitored.mine_blocks(4, abandoned_count=3)
    monitored.wait_for_head(["token_ping", "second_view"])
    assert monitored.copy.run_query("TABLE main.first_view") == []
    proxy.is_released.set()
    monitored.check_commits()


def test_other_tables_go_on_beside_an_unreadable_table(monitored):
    monitored.proxy.is_refused = lambda _: True
    monitored.mine_blocks(1)
    monitored.wait_for_head(VIEW_NAMES)
    monitored.proxy.is_refused = lambda path: "event=Ping" not in path or "event=Pong" in path
    for abandoned_count in 0, 2:
        monitored.mine_blocks(3, abandoned_count)
        monitored.check_commits()


@pytest.mark.parametrize("failure", ["refused", "slow first page", "slow second page"])
def test_view_does_not_keep_its_rows_during_a_slow_reload_after_a_repair(monitored, failure):
    def delay_reload(status, body):
        if status != 200 or proxy.is_released.is_set():
            return status, body
        if failure == "refused":
            return 503, REFUSAL
        if failure == "slow second page" and (page := json.loads(body))["groups"]:
            return status, json.dumps(page | {"next_cursor": page["poll_cursor"]}).encode()
        proxy.is_released.wait(300)
        return status, body

    def wait_for_blocks(name, expected_blocks):
        query = f"SELECT block_number FROM main.{name} ORDER BY 1"
        expected = [{"block_number": number} for number in expected_blocks]
        wait_until(lambda: copy.run_query(query) == expected, f"{expected_blocks} in {name}", timeout=90)

    copy, proxy = monitored.copy, monitored.proxy
    copy.kill_sinks()
    monitored.chain.add_log(30, build_log(CONTRACT, "Ping()"))
    assert run_repair(monitored.indexer, "main", 30, 30).returncode == 0
    monitored.indexer.wait_for_watermark(monitored.chain.head_block)
    proxy.alter_view_response = delay_reload
    copy.start_sink(proxy.url)

    wait_for_blocks("first_view", [])
    query = "SELECT watermark FROM chainfill.views WHERE view_name = 'first_view'"
    assert copy.run_query(query) == [{"watermark": None}]
    monitored.mine_blocks(1)
    wait_for_blocks("second_view", [30, *range(101, 107)])
    proxy.is_released.set()
    wait_for_blocks("first_view", [30, *range(101, 107)])


def test_view_of_several_pages_is_loaded_without_a_spare_connection(monitored, monkeypatch):
    def add_page(status, body):
        if status == 200 and (page := json.loads(body))["groups"]:
            return status, json.dumps(page | {"next_cursor": page["poll_cursor"]}).encode()
        return status, body

    copy = monitored.copy
    copy.kill_sinks()
    copy.run_query("DROP SCHEMA main, chainfill CASCADE")
    copy.run_query("CREATE ROLE writer LOGIN CONNECTION LIMIT 2; GRANT CREATE ON DATABASE postgres TO writer")
    monitored.proxy.alter_view_response = add_page

    with monkeypatch.context() as patch:
        patch.setattr(copy.server, "url", copy.server.url.replace("postgres@", "writer@"))
        copy.start_sink(monitored.proxy.url, "--connections", "1")

    monitored.wait_for_head()


def test_view_with_changed_sql_does_not_keep_its_rows_after_a_repair(testbed, monitored):
    def delay_reload(status, body):
        if status == 200:
            is_delayed.set()
            proxy.is_released.wait(300)
        return status, body

    copy, proxy, is_delayed = monitored.copy, monitored.proxy, threading.Event()
    copy.kill_sinks()
    config = monitored.config_path.read_text().replace("count(*)", "count(*) + 1")
    apply_config(testbed, monitored.indexer, config, "--wait")
    monitored.chain.add_log(30, build_log(CONTRACT, "Ping()"))
    assert run_repair(monitored.indexer, "main", 30, 30).returncode == 0
    monitored.indexer.wait_for_watermark(monitored.chain.head_block)
    proxy.alter_view_response = delay_reload
    copy.start_sink(proxy.url)
    assert is_delayed.wait(90)

    wait_until(lambda: copy.run_query("TABLE main.first_view") == [], "the removal of the rows", timeout=90)


@pytest.mark.xfail(strict=True, reason="Only a running sink can delete rows")
def test_copy_has_no_abandoned_rows_while_the_sink_is_down(monitored):
    monitored.copy.kill_sinks()
    abandoned_hash = monitored.chain.get_block_hash(105)
    monitored.mine_blocks(2, abandoned_count=1)
    monitored.indexer.wait_for_watermark(106)
    time.sleep(5)
    assert (
        monitored.copy.run_query("SELECT 1 FROM main.token_ping WHERE block_hash = %s", abandoned_hash) == []
    )

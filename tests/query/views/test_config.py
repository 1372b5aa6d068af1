"""Which views a config accepts, and on which chains."""

from unittest.mock import patch

import pytest

from chainfill.model.config import ConfigError
from chainfill.model.config.changes import describe_changes
from chainfill.query.views.config import load_config
from tests.query.views.local_views import build_config, format_views

SOURCES = """
[chains.one]
chain_id = 1
rpc_urls = ["http://127.0.0.1:1"]

[chains.two]
chain_id = 2
rpc_urls = ["http://127.0.0.1:1"]

[sources.A]
events = ["Swap(address indexed sender, int256 amount, int24 tick, uint8[] path)"]
chains.one.addresses = "*"
chains.two.addresses = "*"

[sources.B]
events = ["Ping()"]
chains.one.addresses = "*"

[sources.C]
events = ["Ping()"]
chains.two.addresses = "*"
"""
COUNT = "SELECT count(*) AS n FROM"
REFUSALS = {
    f"{COUNT} A_Swap JOIN B_Ping USING (address)": "a join",
    f"{COUNT} A_Swap, B_Ping": "a join",
    f"{COUNT} A_Swap WHERE address IN (FROM B_Ping SELECT address)": "a subquery",
    f"{COUNT} A_Swap GROUP BY ALL ORDER BY 1": "ORDER BY",
    f"{COUNT} (FROM A_Swap LIMIT 5)": "LIMIT",
    f"{COUNT} (SELECT DISTINCT sender FROM A_Swap)": "only the outermost",
    f"{COUNT} (SELECT max(tick) FROM A_Swap)": "only the outermost",
    f"{COUNT} (SELECT address FROM A_Swap UNION SELECT address FROM B_Ping)": "only the outermost",
    f"{COUNT} A_Swap UNION ALL {COUNT} B_Ping": "only the outermost",
    f"{COUNT} A_Swap USING SAMPLE 10%": "sample",
    f"{COUNT} A_Swap WHERE finalized": "finalized changes",
    f"{COUNT} A_Swap WHERE block_timestamp > now() - INTERVAL 1 DAY": "now is not a deterministic",
    f"{COUNT} A_Swap WHERE block_timestamp > current_date": "current_date is not a deterministic",
    f"{COUNT} A_Swap WHERE block_timestamp > ago(INTERVAL 1 DAY)": "ago is not a deterministic",
    f"{COUNT} A_Swap WHERE age(block_timestamp) < INTERVAL 1 DAY": "age is not a deterministic",
    f"{COUNT} (FROM A_Swap WHERE random() < 0.5)": "random is not a deterministic",
    f"{COUNT} (SELECT unnest(path) FROM A_Swap)": "unnest is not available",
    f"{COUNT} A_Swap WHERE tick > $minimum": "no parameters",
    f"{COUNT} range(5)": "table function",
    f"{COUNT} read_csv('/etc/passwd')": "not available",
    f"{COUNT} children": "children is not an event table",
    f"{COUNT} three.A_Swap": "three.a_swap is not an event table",
    f"{COUNT} (FROM B_Ping UNION ALL FROM C_Ping)": "no single chain",
    f"{COUNT} (FROM one.A_Swap UNION ALL FROM two.A_Swap)": "no single chain",
    f"{COUNT} A_Swap GROUP BY sender": "sender is in GROUP BY",
    f"{COUNT} A_Swap WHERE missing": "missing",
    "SELECT count(*)": "must read an event table",
    "SELECT count(*), uuid() FROM A_Swap": "uuid is not a deterministic",
    "FROM A_Swap WHERE tick > 0": "finalized changes",
    "SELECT tick, random() FROM A_Swap": "random is not a deterministic",
    "SELECT tick FROM A_Swap UNION ALL BY NAME SELECT address FROM B_Ping": "BY NAME",
    "SELECT tick, tick FROM A_Swap": "two columns",
    "SELECT tick FROM A_Swap UNION ALL SELECT 1": "block_number",
    "SELECT address FROM A_Swap EXCEPT SELECT address FROM B_Ping": "only UNION ALL",
    "SELECT * FROM A_Swap GROUP BY ALL": r"without \*",
    "SELECT sender, sum(sum(tick)) OVER () FROM A_Swap GROUP BY sender": "window",
    "SELECT sender, count(*) FROM A_Swap GROUP BY ROLLUP (sender)": "ROLLUP",
    "SELECT DISTINCT ON (sender) sender, tick FROM A_Swap": "DISTINCT ON",
    "SELECT count(DISTINCT sender) FROM A_Swap": "distinct values",
    "SELECT median(tick) FROM A_Swap": "median cannot be merged",
    "SELECT list(tick) FROM A_Swap": "list cannot be merged",
    "SELECT any_value(tick) FROM A_Swap": "any_value cannot be merged",
    "SELECT first(tick) FROM A_Swap": "without an order",
    "SELECT last(tick ORDER BY block_timestamp) FROM A_Swap": "one block tied",
    "SELECT arg_max(tick, block_number) FROM A_Swap": "one block tied",
    "SELECT sum(sqrt(amount)::BIGNUM) FROM A_Swap": "DOUBLE",
    "SELECT path, count(*) FROM A_Swap GROUP BY ALL": "Cast it to VARCHAR",
    'SELECT tick AS "order", count(*) FROM A_Swap GROUP BY ALL': "name of a parameter",
    "SELECT min(tick) AS a, max(tick) AS A FROM A_Swap": "two columns",
    "SELECT [avg(tick)] FROM A_Swap": "its own column",
    "SELECT DISTINCT 1 FROM A_Swap": "not only constants",
    "SELECT avg(block_timestamp) FROM A_Swap": "only for numbers",
    "SELECT max((tick, amount)) FROM A_Swap": "Name its fields",
    "SELECT count(*) AS _chainfill_group_id FROM A_Swap": "reserved",
    "SELECT swap.concat('x') FROM (SELECT tick FROM A_Swap) AS swap": "whole row",
    "DESCRIBE A_Swap": "must be a SELECT",
    "DROP TABLE A_Swap": "exactly one SELECT",
    "SELEC 1": "syntax error",
}


@pytest.mark.parametrize(("sql", "reason"), REFUSALS.items())
def test_sql_that_cannot_be_maintained_is_refused(sql, reason):
    with pytest.raises(ConfigError, match=rf"^views\.bad\.sql: .*{reason}"):
        build_config(SOURCES + format_views(bad=sql))


@pytest.mark.parametrize(
    ("views", "reason"),
    [
        ({"a_swap": f"{COUNT} A_Swap"}, "another table"),
        ({"children": f"{COUNT} A_Swap"}, "another table"),
        ({"a-b": f"{COUNT} A_Swap"}, "ASCII letters"),
        ({"a": f"{COUNT} A_Swap", "A": f"{COUNT} A_Swap"}, "letter case"),
    ],
)
def test_bad_name_is_refused(views, reason):
    with pytest.raises(ConfigError, match=reason):
        build_config(SOURCES + format_views(**views))


@pytest.mark.slow
def test_view_is_on_each_chain_that_has_its_tables(tmp_path):
    views = {"both": f"{COUNT} a_swap; -- All.", "pings": f"{COUNT} B_Ping", "named": f"{COUNT} two.A_Swap"}
    (path := tmp_path / "config.toml").write_text(SOURCES + format_views(**views))
    chains, plain_chains = load_config(path).chains, build_config(SOURCES).chains
    assert list(describe_changes(plain_chains, chains)) == [
        "one: views.both added",
        "one: views.pings added",
        "two: views.both added",
        "two: views.named added",
    ]
    assert chains["one"].definition.sources == plain_chains["one"].definition.sources
    assert chains["one"].definition.version != plain_chains["one"].definition.version
    with patch("subprocess.run", None):
        assert load_config(path, chains).chains == chains
    path.write_text(SOURCES + format_views(bad="SELECT 1"))
    with pytest.raises(ConfigError, match=r"config\.toml: views\.bad\.sql: a view must read"):
        load_config(path, chains)

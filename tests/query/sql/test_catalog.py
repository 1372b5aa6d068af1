"""A predicate on `chain` keeps a query from reading another chain."""

from contextlib import closing

import msgspec
import pyarrow as pa

from chainfill.query.sql import messages
from chainfill.query.sql.engine.api_client import ApiClient
from chainfill.query.sql.engine.binding import bind_query
from tests.query.sql.local_engine import LocalEngine


def test_chain_is_excluded_from_a_table_of_calls():
    def answer_call(message):
        if isinstance(message, messages.RequiredChains):
            required_names.extend(message.names)
            return b""
        return msgspec.msgpack.encode(
            [messages.TableSchema(chain, "symbols", schema, (), is_event_table=False) for chain in "ab"]
        )

    required_names, schema = [], pa.schema({"chain": pa.string()}).serialize().to_pybytes()
    with closing(LocalEngine()) as engine, engine.database.open_session():
        bind_query(engine.database, "FROM symbols WHERE chain = 'b'", ApiClient(answer_call), None)
    assert required_names == ["b"]

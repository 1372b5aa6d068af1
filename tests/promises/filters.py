"""The filters of /events: how readers draw them, and what they mean in Python and in SQL."""

import bisect
import operator
from datetime import UTC, datetime
from typing import NamedTuple

EQUALITY_FIELDS = (
    "transaction_hash",
    "block_hash",
    "address",
    "transaction.from",
    "parent",
    "event",
    "source",
)
"""The most selective comes first."""
POSITION_COLUMNS = ("block_number", "transaction_index", "log_index")
COMPARISONS = {">=": operator.ge, "<=": operator.le}
EVENT_FILTER_KINDS = ("source", "event", "address", "transaction_hash", "argument", "comparison", "time")
CHILD_FILTER_KINDS = ("source", "address", "parent", "argument", "comparison", "time")


class Condition(NamedTuple):
    field: str
    operator: str
    operand: int | tuple


def get_filter_values(item):
    """The values of an event or a child, by the field names of `Condition`."""
    values = {field: item[field] for field in (*EQUALITY_FIELDS, "block_timestamp") if field in item}
    if item.get("transaction"):
        values["transaction.from"] = item["transaction"]["from"]
    return values | {f"args.{name}": format_value(value) for name, value in item["args"].items()}


def format_value(value):
    return str(value).lower() if isinstance(value, bool) else value


def is_integer(value):
    return str(value).lstrip("-").isdigit()


def list_integer_arguments(item):
    values = get_filter_values(item)
    return [name for name in values if name.startswith("args.") and is_integer(values[name])]


def parse_time(value):
    if isinstance(value, int):
        return value
    return int(datetime.fromisoformat(str(value)).replace(tzinfo=UTC).timestamp())


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S")


def parse_conditions(request):
    """The most selective equality comes first, and the times before the other comparisons."""
    equalities, comparisons = [], []
    for name in [*(name for name in request if name.startswith("args.")), *EQUALITY_FIELDS]:
        field, _, suffix = name.rpartition(".")
        if suffix in ("gte", "lte"):
            comparisons.append(Condition(field, ">=" if suffix == "gte" else "<=", int(request[name])))
        elif name in request:
            values = request[name] if isinstance(request[name], list) else [request[name]]
            values = {value.lower() if value.startswith("0x") else value for value in values}
            equalities.append(Condition(name, "IN", tuple(sorted(values))))
    for name, comparison in (("from_time", ">="), ("to_time", "<=")):
        if name in request:
            comparisons.insert(0, Condition("block_timestamp", comparison, parse_time(request[name])))
    return equalities + comparisons


def get_timestamp(item):
    return item.values["block_timestamp"]


def apply_condition(items, condition):
    """`items` are in the order of their chain."""
    field, _, operand = condition
    if field == "block_timestamp":
        if condition.operator == ">=":
            return items[bisect.bisect_left(items, operand, key=get_timestamp) :]
        return items[: bisect.bisect_right(items, operand, key=get_timestamp)]
    if condition.operator == "IN":
        return [item for item in items if item.values.get(field) in operand]
    compare = COMPARISONS[condition.operator]
    return [
        item
        for item in items
        if (value := item.values.get(field)) and is_integer(value) and compare(int(value), operand)
    ]


def format_column(field):
    return f'"{field.removeprefix("args.").replace(".", "_")}"'


def format_predicate(request, implied_fields):
    """The WHERE clause. `implied_fields` are those that the table's name selects."""
    predicates = [f"block_number >= {request['from_block']}" if "from_block" in request else "true"]
    for field, comparison, operand in parse_conditions(request):
        if field == "block_timestamp":
            predicates.append(f"block_timestamp {comparison} '{format_time(operand)}'")
        elif field not in implied_fields:
            constants = ", ".join(f"'{value}'" for value in (operand if comparison == "IN" else [operand]))
            predicates.append(f"{format_column(field)} {comparison} ({constants})")
    return " AND ".join(predicates)


def format_query(chain, interface, request):
    if interface in ("calls", "sql view"):
        predicate = format_predicate(request, ("source", "event"))
        return f"SELECT * EXCLUDE (chain) FROM {chain}.{request['table']} WHERE {predicate}"
    order = ", ".join(f"{column} {request.get('order', 'asc')}" for column in POSITION_COLUMNS)
    if interface == "sql events":
        table = f"{chain}.events WHERE {format_predicate(request, ())}"
    else:
        predicate = format_predicate(request, ("source", "event"))
        table = f"{chain}.{request['source']}_{request['event']} WHERE {predicate}"
    if "sum" not in request:
        limit = f" LIMIT {request['limit']}" if "limit" in request else ""
        return f"SELECT * FROM {table} ORDER BY {order}{limit}"
    column = format_column(request["sum"])
    aggregates = f"max(block_number), count(*), sum({column})"
    if interface == "sql aggregate":
        return f"SELECT {aggregates} FROM {table}"
    aggregates += f", min({column}), last({column} ORDER BY {order}), count(DISTINCT transaction_hash)"
    return f"SELECT address, {aggregates} FROM {table} GROUP BY address"


def draw_filter(generator, kind, item, other_item):
    """A filter with a value of `item` as its operand. An equality also admits `other_item`."""
    values = get_filter_values(item)
    if kind == "time":
        convert = generator.choice([int, format_time])
        first_time = item["block_timestamp"] - generator.choice([0, 0, 1, 200])
        last_time = item["block_timestamp"] + generator.choice([0, 0, 1, 200])
        bounds = [("from_time", convert(first_time)), ("to_time", convert(last_time))]
        return dict(generator.sample(bounds, generator.randint(1, 2)))
    if kind == "comparison":
        names = list_integer_arguments(item)
        names = generator.sample(names, min(len(names), 1))
        return {f"{name}.{generator.choice(['gte', 'lte'])}": values[name] for name in names}
    name = f"args.{generator.choice(list(item['args']))}" if kind == "argument" else kind
    value, other_value = values[name], other_item and get_filter_values(other_item).get(name)
    if value.startswith("0x") and generator.random() < 0.2:
        value = "0x" + value[2:].upper()
    return {name: [value, other_value] if other_value else value}

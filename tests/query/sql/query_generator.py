"""Random queries over `Pool_Swap` and `Pool_Mint`. The rows of each are determined by the tables."""

POOLS = [f"0x{index:040x}" for index in range(1, 5)]
SENDERS = [f"0x{index:040x}" for index in range(0xA0, 0xA6)]
START_TIME = 1_700_000_000
LAST_BLOCK = 199

POSITION = ["block_number", "log_index", "chain"]
COLUMNS = f"{', '.join(POSITION)}, block_timestamp, address, sender, amount, tick, finalized"
SOURCES = [
    *["Pool_Swap", "test.Pool_Swap", "Pool_Swap AS t", "other.Pool_Mint"] * 2,
    f"(SELECT {COLUMNS} FROM Pool_Swap UNION ALL SELECT {COLUMNS} FROM Pool_Mint WHERE tick <> 1)",
    "(FROM Pool_Swap UNION ALL BY NAME FROM test.Pool_Mint) AS u",
    "(SELECT * REPLACE (-amount AS amount, 300 - block_number AS block_number) FROM Pool_Swap)",
    "(SELECT * REPLACE (address AS sender, sender AS address) FROM Pool_Swap WHERE amount <> 0)",
    "(SELECT *, (args->>'amount')::BIGNUM AS amount, (args->>'tick')::INT AS tick, args->>'sender' AS sender"
    " FROM events)",
    "recent",
    "Pool_Mint_2",
    # These cannot be part of a fragment.
    "(FROM Pool_Swap ORDER BY log_index, chain LIMIT 300)",
    "(SELECT DISTINCT * FROM Pool_Mint)",
    "(FROM Pool_Swap QUALIFY row_number() OVER (PARTITION BY block_number, chain ORDER BY log_index) = 1)",
    "Pool_Swap JOIN (SELECT address, count(*) AS mints FROM Pool_Mint GROUP BY 1) USING (address)",
]
COMMON_TABLES = (
    "WITH recent AS (FROM Pool_Swap WHERE block_number > 60), Pool_Mint_2 AS (FROM recent WHERE tick < 3)"
)
PREDICATES = [
    f"address = '{POOLS[0]}'",
    f"address IN ('{POOLS[1]}', '{POOLS[2]}')",
    f"sender = '{SENDERS[0]}'",
    f"sender <> '{SENDERS[1]}'",
    "address = '0x'",
    "amount > 1e30",
    "abs(amount) < 1e60",
    "amount IS NULL",
    "tick % 2 = 0",
    "tick / 0 > 1",
    "block_number BETWEEN 30 AND 120",
    "block_number > 195",
    "block_number > 1000",
    "block_timestamp >= '2023-11-16 03:00:00.5'",
    "block_timestamp::DATE = '2023-11-16'",
    "block_timestamp::DATE <= '2023-11-16'",
    "block_timestamp < now() - INTERVAL 1 DAY",
    "block_timestamp > '2023-11-16 05:00:00+02'::TIMESTAMPTZ",
    "chain = 'test'",
    "chain <> 'test'",
    "tick IN (SELECT max(tick) FROM Pool_Mint)",
    "tick NOT IN (SELECT tick FROM Pool_Mint WHERE block_number < 2)",
    "sender IN (SELECT sender FROM recent WHERE log_index = 500)",
    "block_number > (SELECT max(block_number) - 20 FROM Pool_Mint WHERE tick = 0)",
    "block_timestamp::DATE BETWEEN '2023-11-15' AND (SELECT min(block_timestamp) FROM recent)",
]
KEYS = [
    *["address", "sender", "chain", "tick", "finalized", "block_timestamp::DATE", "block_number // 50"],
    *["amount > 0", "abs(amount) > 1e40", "date_trunc('week', block_timestamp)", "nullif(tick, 1)", "1 + 1"],
]
AGGREGATES = [
    *["count(*)", "count(amount)", "count_if(tick > 0)", "sum(amount)", "sum(abs(amount))", "sum(tick)"],
    *["min(amount)", "max(sender)", "max(block_timestamp)", "bool_or(tick > 3)", "bit_xor(log_index)"],
    *["avg(tick)", "avg(abs(amount))", "sum(tick * 0.25)", "stddev(tick)", "var_pop(log_index)"],
    *[
        "covar_pop(log_index, block_number)",
        "count(DISTINCT sender)",
        "sum(DISTINCT tick)",
        "count(DISTINCT 2)",
    ],
    "approx_count_distinct(sender)",
    "arg_max(amount, log_index * 10 + length(chain))",
    "min_by(sender, [block_number, log_index, length(chain)])",
    "first(amount ORDER BY tick DESC NULLS FIRST, log_index, chain)",
    "last(tick ORDER BY log_index DESC, chain)",
]
UNSPLIT_AGGREGATES = ["median(tick)", "geomean(log_index + 1)", "max(tick, 2)", "list(tick ORDER BY tick)"]
OUTPUTS = ["amount", "abs(amount)", "sender", "tick + 1", "block_timestamp", "[amount, 1]", "finalized"]
SORT_KEYS = [*["block_number", "block_timestamp"] * 2, "amount", "abs(amount)", "tick", "v0", "1"]


def generate_query(random):
    """Return a query, and whether it orders its rows."""
    predicates = random.sample(PREDICATES, random.choice([0, 0, 1, 1, 2]))
    where = f"WHERE {random.choice([' AND ', ' AND ', ' OR ']).join(predicates)}" if predicates else ""
    generate = random.choice([*[generate_aggregation] * 5, *[generate_top_rows] * 3, generate_rows])
    query, is_ordered = generate(random, f"FROM {random.choice(SOURCES)} {where}")
    return f"{COMMON_TABLES} {query}", is_ordered


def generate_aggregate(random):
    aggregate = random.choice(AGGREGATES if random.random() < 0.95 else UNSPLIT_AGGREGATES)
    clause = f" FILTER ({random.choice(PREDICATES)})" if random.random() < 0.2 else ""
    return aggregate if aggregate.startswith("geomean") else aggregate + clause  # A macro takes no FILTER.


def generate_aggregation(random, source):
    keys = random.sample(KEYS, random.randrange(3))
    names = [f"k{index}" for index in range(len(keys))]
    items = [f"{key} AS {name}" for key, name in zip(keys, names, strict=True)]
    # An alias may hide a column.
    items += [f"{generate_aggregate(random)} AS {name}" for name in random.sample(["a", "b", "tick"], 2)]
    if random.random() < 0.2:
        items.append("sum(count(*)) OVER () AS total")
    query = f"SELECT {', '.join(items)} {source}"
    if keys:
        ordinals = [str(index + 1) for index in range(len(keys))]
        listed = ", ".join(random.choice([keys, names, ordinals]))
        query += f" GROUP BY {random.choice([listed, listed, 'ALL', 'CUBE (' + ', '.join(keys) + ')'])}"
    if random.random() < 0.2:
        query += f" HAVING {random.choice(['count(*) > 20', 'sum(amount) > 0', 'count(*) = 0'])}"
    if keys and "CUBE" not in query and random.random() < 0.4:
        order = random.choice(["ALL", f"count(*) DESC, {', '.join(names)}"])
        return f"{query} ORDER BY {order} LIMIT 3", True
    if keys and random.random() < 0.5:
        value = {"address": POOLS[1], "sender": SENDERS[1], "chain": "test"}.get(keys[0])
        condition = f"k0 {random.choice(['=', '<>'])} '{value}'" if value else "k0 IS NOT NULL"
        query = f"SELECT * EXCLUDE (k0) FROM ({query}) WHERE {condition}"
    return query, False


def generate_top_rows(random, source):
    items = [f"{item} AS v{index}" for index, item in enumerate(random.sample(OUTPUTS, 2))]
    items += random.choice([[], [], ["*"], ["-tick AS block_timestamp"], ["block_number"]])
    direction = random.choice(["", "DESC", "DESC", "DESC NULLS FIRST"])
    order = f"{random.choice(SORT_KEYS)} {direction}, log_index {random.choice(['', 'DESC'])}, chain"
    limit = f"LIMIT {random.choice([0, 1, 10, 10, 150, 5000])} {random.choice(['', '', 'OFFSET 7'])}"
    return f"SELECT {', '.join(items)} {source} ORDER BY {order} {limit}", True


def generate_rows(random, source):
    items = ", ".join(random.sample(KEYS, 2))
    query = random.choice(
        [
            f"SELECT {items} {source}",
            f"SELECT DISTINCT {items} {source}",
            f"SELECT count(*) FROM (SELECT {items} {source} LIMIT 200)",
            f"SELECT log_index, sum(amount) OVER (ORDER BY log_index, chain) {source}",
            f"SELECT n, (SELECT count(*) FILTER (tick = n) {source}) FROM range(3) AS r(n)",
        ]
    )
    return query, False

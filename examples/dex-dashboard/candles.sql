-- Hourly candles of the V3 pools. A price is that of token0 in units of token1, after a swap.
SELECT hours.pool, hour,
    (open::DOUBLE / 2 ** 96) ** 2 * 10 ** (token0.decimals - token1.decimals) AS open,
    (high::DOUBLE / 2 ** 96) ** 2 * 10 ** (token0.decimals - token1.decimals) AS high,
    (low::DOUBLE / 2 ** 96) ** 2 * 10 ** (token0.decimals - token1.decimals) AS low,
    (close::DOUBLE / 2 ** 96) ** 2 * 10 ** (token0.decimals - token1.decimals) AS close,
    volume0::DOUBLE / 10 ** token0.decimals AS volume0,
    volume1::DOUBLE / 10 ** token1.decimals AS volume1,
    swap_count
FROM ethereum.pool_hours AS hours
JOIN ethereum.PoolFactory_PoolCreated AS created ON created.pool = hours.pool
JOIN ethereum.pool_tokens AS token0 ON token0.address = created.token0
JOIN ethereum.pool_tokens AS token1 ON token1.address = created.token1
ORDER BY hour DESC, hours.pool
LIMIT 100

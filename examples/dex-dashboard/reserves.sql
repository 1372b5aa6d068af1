-- The reserves of the V2 pairs, in token units.
SELECT reserves.pair, created.token0, created.token1,
    reserve0::DOUBLE / 10 ** token0.decimals AS reserve0,
    reserve1::DOUBLE / 10 ** token1.decimals AS reserve1
FROM ethereum.pair_reserves AS reserves
JOIN ethereum.PairFactory_PairCreated AS created ON created.pair = reserves.pair
JOIN ethereum.pair_tokens AS token0 ON token0.address = created.token0
JOIN ethereum.pair_tokens AS token1 ON token1.address = created.token1
ORDER BY reserves.pair

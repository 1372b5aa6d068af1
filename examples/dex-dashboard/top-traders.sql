-- The accounts with the most swaps.
SELECT trader, sum(swap_count)::BIGINT AS swap_count, count(*) AS pool_count
FROM ethereum.trader_pools
GROUP BY trader
ORDER BY swap_count DESC, trader
LIMIT 20

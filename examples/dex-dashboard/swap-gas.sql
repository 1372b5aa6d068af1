-- The gas of the newest swaps. It is that of the whole transaction, which may have several swaps.
SELECT block_number, log_index, transaction_hash, address AS pool, transaction_gas_used AS gas_used,
    transaction_gas_used::BIGNUM * transaction_effective_gas_price AS fee_wei
FROM (
    SELECT block_number, log_index, transaction_hash, address, transaction_gas_used, transaction_effective_gas_price
    FROM ethereum.Pair_Swap
    UNION ALL
    SELECT block_number, log_index, transaction_hash, address, transaction_gas_used, transaction_effective_gas_price
    FROM ethereum.Pool_Swap
)
ORDER BY block_number DESC, log_index DESC
LIMIT 100

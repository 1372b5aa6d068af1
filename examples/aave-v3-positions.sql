-- The deposits and debts of $account in each asset's smallest unit, with interest through the reserve's last update.
SELECT asset, if(token = aToken, 'deposit', 'debt') AS kind, update_time,
    (scaled_balance * if(token = aToken, liquidity_index, borrow_index) + 5e26) // 1e27 AS amount
FROM positions
JOIN Configurator_ReserveInitialized ON token IN (aToken, variableDebtToken)
JOIN reserves USING (asset)
WHERE account = $account
ORDER BY asset, kind

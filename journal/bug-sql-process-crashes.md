# Ordinary SQL ended the SQL process

Found by an independent tester (a model). Three queries got 503.

| Query | Cause | Fix |
|---|---|---|
| `min(block_number) OVER (...)` | The splitter took the window call for an aggregate | Only a plain call is one |
| A NaN constant | DuckDB writes `NAN` in a plan's JSON | It is respelled before parsing |
| `strftime(t, '%月')` | DuckDB's message cuts the character, so Python raises `UnicodeDecodeError` | That message is a 400 |

**Tests.** `test_plans_agree_on_unusual_queries`, `test_error_that_cuts_a_character_is_reported`.

# Ordinary SQL ended the SQL process

Found by an independent tester (a model). These queries got 503.

| Query | Cause | Fix |
|---|---|---|
| `min(block_number) OVER (...)` | The splitter took the window call for an aggregate | Only a plain call is one |
| `RANGE BETWEEN 100 PRECEDING ...` | The plan keeps an unbound copy of the offset, which has no type | Unbound nodes are removed from every plan |
| A NaN constant | DuckDB writes `NAN` in a plan's JSON | It is respelled before parsing |
| `strftime(t, '%月')` | DuckDB's message cuts the character, so Python raises `UnicodeDecodeError` | That message is a 400 |

**Tests.** `test_plans_agree_on_unusual_queries`, `test_edit_leaves_the_rest_of_a_query_unchanged`, `test_error_that_cuts_a_character_is_reported`.

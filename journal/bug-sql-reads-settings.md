# SQL could read settings, and with them the server's paths

Found by an independent tester (a model). `current_setting` and `pg_settings` were open. A review of DuckDB's views, macros and statements added `SHOW name`,
which falls back to a setting, and `json_serialize_plan`, whose optimized plan has the folded value.

**Fix.** All four are refused in the syntax tree. The bound plan would come too late, since the binder evaluates a table function's arguments and quotes them in errors.

**Test.** `test_settings_cannot_be_read`.

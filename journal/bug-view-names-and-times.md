# Unusual names and times stopped a view's copy, and some messages misled

**Found by** independent testers (models).

- The sink never created a view with both `xmin` and `xmin_argument`. Views now share the event tables' rule for names that collide, which also covers the name of the key column.
- A `DATE` or `TIMESTAMP` before the year 1 could not be a filter, and stopped the copy. Filters now take every value that a row can show. The sink writes PostgreSQL's form, and an infinity outside its range.
- `/calls/{name}` and `/changes` ignored `args.NAME`, and advertised it. They refuse it now. An unknown calls table is a 404, like an unknown view.

**Tests.** `test_view_with_reserved_names_and_extreme_times_is_copied`, `test_routes_without_argument_filters_refuse_them`, `test_pages_have_the_newest_row_of_each_matching_key`.

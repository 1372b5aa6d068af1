# A web page could not read the range of a SQL export

Found by an independent tester (a model).

**Cause and fix.** `Chainfill-To-Blocks` was missing from `Access-Control-Expose-Headers`, and is now listed.

**Test.** `test_origin_from_an_address_bar_can_read_the_range_of_a_sql_export`.

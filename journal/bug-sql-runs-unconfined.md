# Without libseccomp, users' SQL ran unconfined

Found by a review of the manual. The SQL processes could open the node's secret if a query got past DuckDB's own restrictions.

**Cause.** A failure to load the filter was only logged.

**Fix.** A SQL process says whether it is confined before it gets a query. If it is not, the query gets 503, unless the API is on loopback without keys or `public`.
Loopback alone is not enough, since a proxy may be in front. A storage node always refuses, and the API node runs its part.

**Cost.** Such a server needs libseccomp for SQL.

**Test.** `test_sql_without_libseccomp_is_refused_once_there_are_keys`.

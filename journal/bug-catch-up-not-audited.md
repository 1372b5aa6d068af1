# A catch-up of one query got no audit sample

**Found by** an independent tester (a model).

**Symptom.** A live chain fell 1,800 blocks behind, while queries with an address lacked two thirds of those blocks. It went live with 941 of 1,500 events.

**Cause.** Samples are granted by the count of permits, the first to the second permit. One query covered the whole catch-up.

**Fix.** The first and the last ranges of a task above the audited history are compared with up to four windows of a wider filter, one in each part, before they are saved.

**Rejected.** Sampling the first permit. A sample is one window of a random filter, which may share the fault, and a permit may be spent without a query.

**Cost.** Up to four queries of about 500 logs for each such range. If the endpoint limits them, [the catch-up waits for up to 80 s](bug-catch-up-waits-for-wide-queries.md).

**Test.** `test_address_filter_that_omits_logs_is_found_in_a_catch_up_of_few_queries`.

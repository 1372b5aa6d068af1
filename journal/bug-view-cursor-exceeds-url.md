# One long string ended the paging of a view

**Found by** an independent tester (a model). A group key of 50,000 characters, which any account can emit, was the first of a page, and `next_cursor` exceeded the limit of a URL.

**Fix.** A bound above 1,024 bytes travels as its first 1,024 bytes and a digest. All pages are read at one block, so the server finds the key again among those with that prefix.
The shortest separator between two keys would need no search, but two long keys with a common prefix defeat it. A server of 0.2.0 can't decode such a cursor, and so refuses it instead of misreading it.

**Cost.** Only such a page: a scan of the keys with the same first 1,024 bytes.

**Test.** `test_pages_continue_at_keys_that_exceed_a_url`.

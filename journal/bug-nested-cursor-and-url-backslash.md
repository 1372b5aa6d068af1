# A nested cursor and a backslash in a URL ended in tracebacks

Found by an independent tester (a model). A cursor with an element 3,000 levels deep got HTTP 500, and an RPC URL with a backslash in its login ended the fork server.

**Cause.** msgspec raises `RecursionError` while it skips the element. The config was validated with `urlsplit`, and the transport parses with yarl.

**Fix.** Both are refused as bad input. The config is now also validated with the transport's parser.

**Tests.** `test_deeply_nested_token_is_refused`, `test_invalid_config_is_refused_with_file_key_and_cause`.

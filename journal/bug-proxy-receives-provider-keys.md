# The proxy received the keys of `websocket_url` and `portal_url`

**Found by** an independent tester (a model): with `HTTPS_PROXY`, each `CONNECT` had the provider's key in clear text.

**Cause.** Both clients made the endpoint's headers the defaults of their aiohttp session, and aiohttp adds those to the proxy's request too.
The existing test covered only chainfill's own transport.

**Fix.** The headers go on each request. No other session to a provider has any.

**Cost.** None. A key that has gone through an untrusted proxy should be replaced.

**Test.** `test_proxy_gets_no_header_of_the_provider`.

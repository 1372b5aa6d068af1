# A rotated key removed another applied endpoint of its host

**Found by** an independent tester (a model). The file had `old`, an `apply` set `second` and `new`, and the file was rotated to `new`. The restart left only `new`,
so the chain stalled when that key failed.

**Cause.** The host stood for the endpoint. `old` was paired with the first stored endpoint of its host, whose URL was then replaced.

**Fix.** URL and headers identify an endpoint wherever they match, before or after the file's edit. The URL alone and then the host are fallbacks, and they pair
nothing if more stored endpoints fit than the file has. A new key is then added beside them.

**Same mistake.** The history of options was kept by host. A rate that one endpoint had lost was skipped on another (a known issue). And a rate that an `apply`
had replaced came back if another endpoint still had it. An option's history is now that of its URL and headers, unless the same edit changes those.

**Missed at first.** Another independent tester (a model) removed a key from the file that an `apply` had already removed, and the host's other applied key went instead.
A removal now needs the same URL and headers. A rotation still replaces the only endpoint that fits, since that is also how a key is rotated twice.

**Cost.** Removing an endpoint whose key an `apply` has rotated takes an `apply`. Where several endpoints fit, an edited option takes an `apply`, and a revoked key stays until then. A changed endpoint adds up to three more
entries to `value_revisions`.

**Tests.** The first three of `tests/supervisor/test_config_differences.py`.

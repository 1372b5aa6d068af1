# A login appeared in base64 in the log and the status

**Found by** an independent tester (a model): a portal quoted the `Authorization` header that the login of its URL had become. The tail of a key
was also logged, from an excerpt that was cut before the redaction.

**Cause.** Redaction replaced whole secrets, as the config spells them.

**Fix.** One function masks a secret when it is percent-encoded, escaped for JSON, HTML or Python, in hex, or in base64 at any alignment. It also masks any
12 consecutive characters of those forms, in either letter case, which covers excerpts without a change to each place that cuts one. A login counts both
encoded and decoded. The log also masks the parts of a URL that look like a key; masking every part would have hidden a chain's name that is also in the path.

**Cost.** A set lookup for each character of a provider's message and of a log record. Up to 11 characters of a key can remain at the end of an excerpt.

**Test.** `test_echoed_secret_is_masked_in_any_encoding`.

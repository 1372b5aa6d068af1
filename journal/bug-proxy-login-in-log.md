# The login of `HTTPS_PROXY` could reach the log

**Found by** an independent tester (a model).

**Symptom.** A proxy that quoted `Proxy-Authorization` in the reason of its 407 put it into the warning about `websocket_url`, in base64.

**Cause.** Only the config's secrets were registered for the log.

**Fix.** `get_proxy_url`, through which every provider connection gets its proxy, registers the login and the password.

**Test.** `test_login_of_the_proxy_is_masked_in_the_log`.

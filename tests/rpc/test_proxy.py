import base64

from chainfill.rpc.transport.proxy import NO_PROXY_VARIABLE, get_proxy_url
from chainfill.runtime.redaction import redact_text


def test_login_of_the_proxy_is_masked_in_the_log(monkeypatch):
    monkeypatch.setattr("chainfill.runtime.redaction._replacements", {})
    monkeypatch.setenv("https_proxy", "user:long%40password@127.0.0.1:3128")
    monkeypatch.setenv(NO_PROXY_VARIABLE, "")
    assert get_proxy_url("wss://provider.invalid") == "http://user:long%40password@127.0.0.1:3128"
    header = base64.b64encode(b"user:long@password").decode()
    assert redact_text(f"Basic {header}, long@password") == "Basic ***, ***"

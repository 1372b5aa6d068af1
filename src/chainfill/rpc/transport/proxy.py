"""Chooses the proxy for a provider. Plain HTTP never uses one, which would see the endpoint's secrets."""

import os
from urllib.parse import urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

NO_PROXY_VARIABLE = "CHAINFILL_PROVIDER_PROXY_EXCLUSIONS"
"""The user's `NO_PROXY`, where the supervisor has added the cluster's own hosts to that variable."""


def get_proxy_url(url: str) -> str | None:
    proxies, parts = getproxies_environment(), urlsplit(url)
    exclusions = {"no": os.environ.get(NO_PROXY_VARIABLE, proxies.get("no", ""))}
    proxy_url = proxies.get("https") if parts.scheme in ("https", "wss") else None
    if proxy_url is None or proxy_bypass_environment(f"{parts.hostname}:{parts.port or 443}", exclusions):
        return None
    return proxy_url if "://" in proxy_url else f"http://{proxy_url}"

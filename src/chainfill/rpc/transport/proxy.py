"""Chooses the proxy for a provider. Plain HTTP never uses one, which would see the endpoint's secrets."""

import os
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

from chainfill.model.config.endpoints import MIN_SECRET_LENGTH
from chainfill.runtime.redaction import MASK, register_secrets

NO_PROXY_VARIABLE = "CHAINFILL_PROVIDER_PROXY_EXCLUSIONS"
"""The user's `NO_PROXY`, where the supervisor has added the cluster's own hosts to that variable."""


def get_proxy_url(url: str) -> str | None:
    """Registers the proxy's login as a secret, since the proxy may quote it in a refusal."""
    proxies, parts = getproxies_environment(), urlsplit(url)
    exclusions = {"no": os.environ.get(NO_PROXY_VARIABLE, proxies.get("no", ""))}
    proxy_url = proxies.get("https") if parts.scheme in ("https", "wss") else None
    if proxy_url is None or proxy_bypass_environment(f"{parts.hostname}:{parts.port or 443}", exclusions):
        return None
    login = unquote(proxy_url.split("://")[-1].rpartition("@")[0])
    secrets = login, login.partition(":")[2]
    register_secrets({secret: MASK for secret in secrets if len(secret) >= MIN_SECRET_LENGTH})
    return proxy_url if "://" in proxy_url else f"http://{proxy_url}"

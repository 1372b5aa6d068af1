"""What a call costs against a provider's rate limit. The unit is one `eth_getLogs` call."""

from collections.abc import Mapping
from functools import lru_cache

from chainfill.model.config.errors import ConfigError, describe_choices

LOGS_METHOD = "eth_getLogs"
DEFAULT_KEY = "default"
MAX_WEIGHT_RATIO = 1000

WeightSetting = str | tuple[tuple[str, float], ...]
"""A key of `PRESETS`, or costs by method in any unit."""

PRESETS: dict[str, dict[str, float]] = {
    "equal": {},
    # Throughput units, from https://www.alchemy.com/docs/reference/compute-unit-costs
    "alchemy": {
        DEFAULT_KEY: 20,
        LOGS_METHOD: 60,
        "eth_getBlockReceipts": 500,
        "eth_blockNumber": 10,
        "eth_call": 26,
    },
    # Credits, from the price table in src/lib/data.js of the repository MetaMask/metamask-docs
    "infura": {DEFAULT_KEY: 80, LOGS_METHOD: 255, "eth_getBlockReceipts": 1000, "eth_chainId": 5},
}
KNOWN_METHODS = {
    method.lower(): method for method in (*PRESETS["alchemy"], *PRESETS["infura"], "eth_getBlockByNumber")
}
"""By their lower-case names. A weight under a misspelled name would silently have no effect."""
PRESETS_BY_DOMAIN = {"alchemy.com": "alchemy", "alchemyapi.io": "alchemy", "infura.io": "infura"}


def build_weight_setting(value: str | Mapping[str, float], key: str) -> WeightSetting:
    if isinstance(value, str):
        if value not in PRESETS:
            raise ConfigError(f"{key}: unknown provider; {describe_choices(value, PRESETS)}")
        return value
    if any(name != DEFAULT_KEY and not name.startswith(("eth_", "net_", "web3_")) for name in value):
        raise ConfigError(f"{key}: expected {DEFAULT_KEY} or methods such as {LOGS_METHOD} as its keys")
    for name in value:
        if name != (method := KNOWN_METHODS.get(name.lower(), name)):
            raise ConfigError(f"{key}: unknown method {name!r}; did you mean {method!r}?")
    costs = [*value.values(), value.get(DEFAULT_KEY, 1)]
    if max(costs) > MAX_WEIGHT_RATIO * min(costs):
        raise ConfigError(f"{key}: the weights differ more than {MAX_WEIGHT_RATIO:,}-fold")
    return tuple(sorted(value.items()))


@lru_cache(maxsize=4096)
def get_method_weight(setting: WeightSetting | None, label: str, method: str) -> float:
    """Without a `setting`, the host in the endpoint's `label` selects the preset."""
    if setting is None:
        host = label.partition("#")[0].partition(":")[0].rstrip(".")
        setting = PRESETS_BY_DOMAIN.get(".".join(host.split(".")[-2:]), "equal")
    costs = PRESETS[setting] if isinstance(setting, str) else dict(setting)
    default_cost = costs.get(DEFAULT_KEY, 1)
    return costs.get(method, default_cost) / costs.get(LOGS_METHOD, default_cost)

"""A notation for configs, and for the starts and commands that change the stored one.

A config is a list of words:

    A                  a source of the chain `main`; `A:Pong` gives it another event
    a/1#key@5^100      an endpoint: host, path, header, rate limit and `history_start_block`; by default `a`
    a~b                an endpoint with the host of its `websocket_url`
    recheck=false      an option of `main`
    +other             a second chain

A step is `VERB: CONFIG` or `VERB`. See `ConfigSteps.run_step`.
"""

import re
import time
from pathlib import Path
from types import SimpleNamespace

from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.backup import create_backup, restore_backup
from chainfill.metastore.connect import ensure_store_id
from chainfill.metastore.legacy_config import LEGACY_FILE_PREFIX
from chainfill.metastore.node_config import NODE_START_PREFIX, NodeStart
from chainfill.metastore.store import get_prefix_range
from chainfill.metastore.stored_config import (
    CONFIG_KEY,
    ProviderConfig,
    StoredConfig,
    apply_config,
    build_config_value,
    decode_config,
    decrypt_value,
    encrypt_value,
)
from chainfill.model.config.loader import parse_config
from chainfill.supervisor.config_publishing import StartingNode, publish_file
from chainfill.supervisor.credentials import derive_config_key
from tests.fixtures.config_0_1_0.create_backups import SECRET

SOURCE = '[sources.{}]\nevents = ["{}()"]\nchains.{} = {{ addresses = "*" }}\n'
OTHER_CHAIN = '[chains.other]\nchain_id = 9\nrpc_urls = "https://other.invalid"\n'


def format_endpoint(word):
    pattern = r"(\w+)(/[\w-]+)?(#\w+)?(@\d+)?(\^\d+)?(~\w+)?"
    host, path, header, rate, block, socket_host = re.fullmatch(pattern, word).groups("")
    fields = [f'url = "https://{host}.invalid{path}"']
    fields += [f'headers = {{ x-key = "{header[1:]}" }}'] * bool(header)
    fields += [f"max_requests_per_second = {rate[1:]}"] * bool(rate)
    fields += [f"history_start_block = {block[1:]}"] * bool(block)
    fields += [f'websocket_url = "wss://{socket_host[1:]}.invalid"'] * bool(socket_host)
    return f"{{ {', '.join(fields)} }}"


def format_config(notation):
    words = notation.split()
    options = {"chain_id": "1"} | dict(word.split("=") for word in words if "=" in word)
    endpoints = [format_endpoint(word) for word in words if word[0].islower() and "=" not in word]
    options["rpc_urls"] = f"[{', '.join(endpoints or [format_endpoint('a')])}]"
    text = "[chains.main]\n" + "".join(f"{key} = {value}\n" for key, value in options.items())
    for word in [word for word in words if word[0].isupper()] or ["A"]:
        name, _, event = word.partition(":")
        text += SOURCE.format(name, event or "Ping", "main")
    return text + (OTHER_CHAIN + SOURCE.format("Other", "Ping", "other")) * ("+other" in words)


def parse_notation(notation):
    return parse_config(format_config(notation), Path())


class ConfigSteps:
    def __init__(self, store):
        self.store = store
        self.secret = SECRET
        self.files = {}
        """By node: the notation of its file, and the time of its last edit."""
        self._edit_times = {}
        self._backup = None

    @property
    def key(self):
        return derive_config_key(self.secret)

    async def clear_store(self):
        await self.store.transact({}, {}, [("\0", "\U0010ffff")])
        self.__init__(self.store)

    async def run_steps(self, steps):
        for step in steps.split(";"):
            command, _, notation = step.partition(": ")
            await self.run_step(*command.split(), notation=notation)

    async def run_step(self, verb, node="x", notation=""):
        match verb:
            case "edit":
                self._edit_file(node, notation)
            case "start" | "replace" | "rekey":
                # `replace` has an empty data directory, and `rekey` a new secret and --replace-secret.
                self._edit_file(node, notation)
                self.secret = "a replaced secret" if verb == "rekey" else self.secret
                await self.start_node(node, verb == "replace", verb == "rekey")
            case "variable":
                # A start after a change of a variable or of an ABI file, which leaves the file's time.
                self.files[node] = notation, self.files[node][1]
                await self.start_node(node)
            case "revert":
                # A start with an earlier file, which has kept its time.
                self.files[node] = notation, self._edit_times[node, notation]
                await self.start_node(node)
            case "apply":
                await apply_config(self.store, self.key, parse_notation(notation))
            case "backup":
                self._backup = await create_backup(self.store)
            case "restore":
                backup = self._backup or await create_backup(self.store)
                await self.store.transact({}, {}, [("\0", "\U0010ffff")])
                await restore_backup(self.store, backup)
            case "lose_secret":
                self.secret = "a new machine's secret"
            case "upgrade":
                await self._write_earlier_format()
            case _:
                raise ValueError(verb)

    def _edit_file(self, node, notation):
        if node not in self.files or self.files[node][0] != notation:
            self._edit_times[node, notation] = time.time()
            self.files[node] = notation, self._edit_times[node, notation]

    async def start_node(self, node, is_new_directory=False, replaces_secret=False, **options):
        notation, file_time = self.files[node]
        chains = parse_notation(notation).chains
        await ensure_store_id(self.store)
        await publish_file(
            self.store,
            StartingNode(
                [node], self.secret, chains, file_time, is_new_directory, replaces_secret, **options
            ),
        )

    async def _write_earlier_format(self):
        """Leave only what store formats 2 and 3 have in common, and the portals that some edits need."""
        stored = await self.read_stored_config()
        providers = ProviderConfig(
            stored.providers.endpoints, stored.providers.applied_chains, portals=stored.providers.portals
        )
        earlier = StoredConfig(stored.definitions, providers)
        puts = {CONFIG_KEY: await build_config_value(self.store, self.key, earlier)}
        for item_key, value in await self.store.get_prefix(NODE_START_PREFIX):
            chains = decrypt_value(self.key, value, NodeStart).chains
            file = {
                name: {"version": item.version, "endpoints": item.endpoints}
                | ({"portal": item.portal} if item.portal else {})
                for name, item in chains.items()
            }
            puts[item_key.replace(NODE_START_PREFIX, LEGACY_FILE_PREFIX)] = encrypt_value(self.key, file)
        await self.store.transact({}, puts, [get_prefix_range(NODE_START_PREFIX)])

    async def read_stored_config(self):
        return decode_config(self.key, await self.store.get(CONFIG_KEY))

    async def open_active_config(self, node="x"):
        settings = SimpleNamespace(config_key=self.key, node=node)
        return await ActiveConfig.open(self.store, settings, parse_notation("Unused"))

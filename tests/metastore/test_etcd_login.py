"""Logins on a real etcd whose users and roles change while a client runs."""

import asyncio
import dataclasses
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import AuthenticateRequest, StatusRequest
from chainfill.metastore.connect import create_metadata_store
from chainfill.settings import EtcdLocation
from chainfill.testbed.ports import PortRange
from tests.supervisor.nodes import assert_watch_delivers_changes, call_gateway, start_etcd_with_login


@pytest.mark.parametrize("token_type", ["simple", "jwt"])
async def test_client_logs_in_again_after_changes_to_users_and_roles(testbed, token_type):
    key, key_path = rsa.generate_private_key(65537, 2048), testbed.directory / "jwt.pem"
    key_format = serialization.PrivateFormat.TraditionalOpenSSL
    key_path.write_bytes(
        key.private_bytes(serialization.Encoding.PEM, key_format, serialization.NoEncryption())
    )
    option = f"jwt,priv-key={key_path},sign-method=RS256" if token_type == "jwt" else "simple"
    ports = PortRange()
    testbed.call_on_exit(ports.release)
    url = await start_etcd_with_login(testbed, ports.first_port, "password", f"--auth-token={option}")
    anonymous = EtcdLocation((url,))
    location = dataclasses.replace(anonymous, username="root", password="password")

    async def change_auth(method, **request):
        login = await call_gateway(
            anonymous, "auth/authenticate", {"name": "root", "password": "password"}, 60
        )
        await call_gateway(anonymous, f"auth/{method}", request, 60, {"Authorization": login["token"]})

    async with create_metadata_store(location) as store:
        assert await store.transact({"key": None}, {"key": b"1"})
        await change_auth("role/add", name="other")
        assert await store.get("key") == b"1"
        await change_auth("user/add", name="other", password="other")
        assert await store.transact({"key": b"1"}, {"key": b"2"})
        await change_auth("disable")
        assert await store.get("key") == b"2"
    # A new client works while authentication is disabled, and after it is enabled again.
    async with create_metadata_store(location) as store:
        assert await store.get("key") == b"2"
        await call_gateway(anonymous, "auth/enable", {}, 60)
        assert await store.transact({"key": b"2"}, {"key": b"3"})
    await assert_watch_delivers_changes(location)


async def test_client_logs_in_again_after_a_timeout(monkeypatch):
    """A restored etcd holds a request until it reaches the Raft index in the request's token."""

    async def send_request(url, request):
        if isinstance(request, AuthenticateRequest):
            return SimpleNamespace(token=valid_token)
        return "reply" if client._tokens[url] == valid_token else await asyncio.Future()

    client, valid_token = EtcdClient(EtcdLocation(("http://etcd",), username="root", password="x")), "old.900"
    monkeypatch.setattr(client, "_send", send_request)
    assert await client.call("http://etcd", StatusRequest(), 60) == "reply"
    valid_token = "new.5"

    with pytest.raises(EtcdCallError, match="no reply"):
        await client.call("http://etcd", StatusRequest(), 0.01)

    assert await client.call("http://etcd", StatusRequest(), 5) == "reply"

"""Expected failures of docs/known-issues.md in the status and the restore."""

import pytest

from chainfill.api.auth import keys
from chainfill.metastore.backup import create_backup, restore_backup
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.manifest import RecordKind, SetAssurance
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config import parse_config
from chainfill.settings import SqliteLocation
from tests.api import deployment as deployment_module
from tests.api.scripted_leader import CONFIG_TEXT
from tests.harness.known_issues import check_expected, mark_known_issue


@pytest.mark.parametrize(
    "was_read",
    [True, pytest.param(False, marks=mark_known_issue("No metadata have the count of each block"))],
)
async def test_status_has_the_event_count_while_a_segment_is_missing(tmp_path, monkeypatch, was_read):
    config = parse_config(CONFIG_TEXT.replace('"fetched"', '"rechecked"'), tmp_path)
    monkeypatch.setattr(deployment_module, "build_config", lambda: config)
    async with deployment_module.Deployment(tmp_path) as deployment:
        leader = deployment.leader
        await leader.save_blocks(0, 100)
        fingerprints = tuple(source.fingerprint for source in leader.definition.sources)
        server = await deployment.start_server()
        if was_read:
            await leader.commit(SetAssurance(fingerprints, 0, 20, AssuranceLevel.RECHECKED))
            await server.wait_for_status(watermark=20, event_count=len(leader.list_events(0, 20)))
        [record] = leader.state.get_records(RecordKind.EVENTS)
        (deployment.objects.path / record.logs.key).unlink()
        await leader.commit(SetAssurance(fingerprints, 0, 50, AssuranceLevel.RECHECKED))

        status = await server.wait_for_status(watermark=50)

        check_expected(status["event_count"] is not None, "event_count is null")
        assert status["event_count"] == len(leader.list_events(0, 50))


@mark_known_issue("Only the data directories know of a revocation after the backup")
async def test_revoked_key_is_not_active_after_a_restore_without_any_data_directory(tmp_path):
    async with create_metadata_store(SqliteLocation(tmp_path / "original.sqlite")) as store:
        await keys.create_key(store, "leaked", 100, 100)
        backup = await create_backup(store)
        await keys.revoke_key(store, "leaked")

    async with create_metadata_store(SqliteLocation(tmp_path / "restored.sqlite")) as store:
        await restore_backup(store, backup)
        [key] = await keys.list_keys(store)

    check_expected(key.revoked, "the revoked key is active again")

from chainfill.metadata.commit_log import CommitLog
from chainfill.metadata.store import MetadataUnavailableError


async def test_cut_off_process_never_reports_a_lower_watermark_than_its_node_has(
    deployment, server, leader, monkeypatch
):
    read_log = CommitLog.read
    known_logs, cut_off_logs = set(), set()

    async def read_unless_cut_off(log, sequence):
        known_logs.add(log)
        tail = await read_log(log, sequence)
        if log in cut_off_logs:
            raise MetadataUnavailableError("no quorum")
        return tail

    monkeypatch.setattr(CommitLog, "read", read_unless_cut_off)
    await server.get("")
    cut_off_logs.update(known_logs)
    assert (await server.get(""))["watermark"] == 110

    other_process = await deployment.start_server()
    await leader.mine_blocks(5)
    await other_process.wait_for_status(watermark=115)
    cut_off_logs.update(known_logs)

    assert (await server.get_error("", 503))["code"] == "unavailable"
    assert (await other_process.get(""))["watermark"] == 115

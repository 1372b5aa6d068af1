"""The status tells when a `"*"` source sees its events only with another number of topics."""

from tests.harness.scripted_chain import build_address, build_log

CONTRACT = build_address(0)


def test_forgotten_indexed_is_reported_until_a_log_matches(testbed):
    chain = testbed.start_scripted_chain(head_block=1000, finality_depth=10)
    chain.add_log(5, build_log(CONTRACT, "Old(address)", [CONTRACT]))
    chain.add_log(6, build_log(CONTRACT, "Mixed(address)", [CONTRACT]))
    chain.add_log(7, build_log(CONTRACT, "Mixed(address)", types=["address"], values=[CONTRACT]))
    events = [f"{name}(address user)" for name in ("Old", "New", "Mixed", "Absent")]
    source = f'[sources.Any]\nevents = {events}\nchains.main.addresses = "*"\n'
    indexer = testbed.start_indexer(testbed.write_config(chain.format_config("main") + source))

    def wait_for_warnings(*names):
        def has_warnings(status):
            return sorted(text.split()[4] for text in status["source_warnings"]) == sorted(names)

        return indexer.wait_for_status(has_warnings, f"warnings for {names}")["source_warnings"]

    [warning] = wait_for_warnings("Old")
    assert "declares 0 of the parameters of Old(address) as indexed" in warning and "have 1" in warning

    indexer.wait_for_watermark(1000)
    indexer.stop()
    indexer.start()
    chain.add_log(1001, build_log(CONTRACT, "New(address)", [CONTRACT]))
    chain.head_block += 1
    wait_for_warnings("Old", "New")

    chain.add_log(1002, build_log(CONTRACT, "Old(address)", types=["address"], values=[CONTRACT]))
    chain.head_block += 1
    wait_for_warnings("New")

"""Admission examines the blocks that a pending definition needs, whichever task runs its first probe."""

from tests.harness.scripted_chain import build_address, build_log

OLD_CONTRACT, NEW_CONTRACT = map(build_address, range(2))
DEPLOYMENT_BLOCKS = {OLD_CONTRACT: 1_500, NEW_CONTRACT: 3_000}
PRUNED_BEFORE = 2_500


def format_config(chain, addresses, start_block=0):
    table = f"{{ addresses = {addresses}, start_block = {start_block} }}"
    source = f'[sources.Token]\nevents = ["Ping()"]\nchains.main = {table}\n'
    return chain.format_config("main") + source


def prune_logs(chain):
    get_logs, get_receipts = chain._eth_getlogs, chain._eth_getblockreceipts
    get_block = chain._eth_getblockbynumber

    def get_block_with_bloom(reference, _full_transactions=False):
        if (block := get_block(reference)) and block["transactions"]:
            block["logsBloom"] = "0x" + "ff" * 255 + "fe"
        return block

    def drop_pruned(items):
        return [item for item in items if int(item["blockNumber"], 16) >= PRUNED_BEFORE]

    chain._eth_getblockbynumber = get_block_with_bloom
    chain._eth_getlogs = lambda log_filter: drop_pruned(get_logs(log_filter))
    chain._eth_getblockreceipts = lambda reference: drop_pruned(get_receipts(reference))


def test_added_contract_with_pruned_logs_stalls_the_new_config(testbed):
    chain = testbed.start_scripted_chain(head_block=5_000)
    for block_number in range(1_500, 5_000, 100):
        address = OLD_CONTRACT if block_number < PRUNED_BEFORE else NEW_CONTRACT
        if block_number >= DEPLOYMENT_BLOCKS[address]:
            chain.add_log(block_number, build_log(address, "Ping()"))
    prune_logs(chain)
    indexer = testbed.start_indexer(testbed.write_config(format_config(chain, [NEW_CONTRACT], PRUNED_BEFORE)))
    version = indexer.wait_for_head()["config_version"]
    indexer.wait_for_status(lambda status: status["state"] == "live", "a confirmed head")
    assert indexer.stop() == 0

    chain.head_block += 1_000  # The active definition catches up first, so its task gets the probe.
    testbed.write_config(format_config(chain, [NEW_CONTRACT, OLD_CONTRACT]))
    indexer.start()

    status = indexer.wait_for_status(
        lambda status: status["config_version"] != version or status["stall_reason"], "a stall or the switch"
    )
    assert status["config_version"] == version, indexer.api.list_events(address=OLD_CONTRACT, timeout=30)
    assert "log history starts" in status["stall_reason"]

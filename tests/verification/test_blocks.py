import itertools

import pytest
from eth_hash.auto import keccak
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from chainfill.model.chain_profile import ChainProfile, merge_profiles
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.verification.blocks import build_verified_block, can_exclude, verify_block
from chainfill.verification.profiles import get_known_profile
from chainfill.verification.verdicts import Consistent, Mismatch, Proven, Unavailable
from tests.scenarios.commitments import decode_hex
from tests.verification.receipts import NUMBER, UNKNOWN_CHAIN, Block, learn_profile, parse_block

ROOTED = ChainProfile("ethereum", has_exact_blooms=True)
ROOTLESS = ChainProfile(has_exact_blooms=True)
OTHER_HASH, ZERO_BLOOM = "0x" + "77" * 32, "0x" + "00" * 256
ABSENT_FILTER = LogFilter(None, pack_addresses([bytes(20)]))
ETHEREUM, BASE, POLYGON, HYPER_EVM, AVALANCHE, SCROLL, CELO, XDC = (
    1,
    8_453,
    137,
    999,
    43_114,
    534_352,
    42_220,
    50,
)


def verify(block, profile=ROOTED):
    return verify_block(*parse_block(block.header, block.receipts), profile)


def get_chain_profile(chain_id):
    """The profile after one ordinary block."""
    block = Block(seed=99)
    return learn_profile(block.header, block.receipts, chain_id)


def edit_transaction(receipt, **fields):
    for item in receipt, *receipt["logs"]:
        item |= fields


def remove_key(key):
    return lambda block: [receipt.pop(key) for receipt in block.receipts]


def swap_log_indexes(block):
    first, second = block.logs[:2]
    first["logIndex"], second["logIndex"] = second["logIndex"], first["logIndex"]


DAMAGE = {
    "omitted_log": lambda block: block.receipts[2]["logs"].pop(1),
    "repeated_log": lambda block: block.receipts[3]["logs"].append(block.logs[-1]),
    "moved_log": lambda block: block.receipts[1]["logs"].append(block.receipts[0]["logs"].pop()),
    "removed_flag": lambda block: block.logs[0].update(removed=True),
    "data": lambda block: block.logs[0].update(data="0x7777"),
    "topics": lambda block: block.logs[0].update(topics=[OTHER_HASH]),
    "address": lambda block: block.logs[0].update(address=OTHER_HASH[:42]),
    "log_order": swap_log_indexes,
    "missing_receipt": lambda block: block.receipts.pop(1),
    "missing_last_receipt": lambda block: block.receipts.pop(),
    "repeated_receipt": lambda block: block.receipts.append(block.receipts[-1]),
    "receipt_in_place_of_another": lambda block: block.receipts.__setitem__(1, block.receipts[0]),
    "receipt_block_hash": lambda block: block.receipts[1].update(blockHash=OTHER_HASH),
    "receipt_block_number": lambda block: block.receipts[1].update(blockNumber="0x1"),
    "log_block_hash": lambda block: block.logs[-1].update(blockHash=OTHER_HASH),
    "all_log_block_hashes": lambda block: [log.update(blockHash=OTHER_HASH) for log in block.logs],
    "log_block_number": lambda block: block.logs[-1].update(blockNumber=hex(NUMBER + 1)),
    "log_transaction_hash": lambda block: block.logs[0].update(transactionHash=OTHER_HASH),
    "log_transaction_index": lambda block: block.logs[-1].update(transactionIndex="0x9"),
    "transaction_hash": lambda block: edit_transaction(block.receipts[2], transactionHash=OTHER_HASH),
    "swapped_transactions": lambda block: block.header["transactions"].reverse(),
    "receipts_of_the_parent": lambda block: [
        edit_transaction(receipt, blockHash=block.header["parentHash"]) for receipt in block.receipts[2:]
    ],
}
STRUCTURAL_DAMAGE = [
    name
    for name in DAMAGE
    if name not in ("repeated_log", "data", "topics", "address", "log_order", "transaction_index")
]
HARMLESS_FORMS = {
    "no_receipt_blooms": remove_key("logsBloom"),
    "zero_receipt_blooms": lambda block: [item.update(logsBloom=ZERO_BLOOM) for item in block.receipts],
    "zero_header_bloom": lambda block: block.header.update(logsBloom=ZERO_BLOOM),
    "saturated_header_bloom": lambda block: block.header.update(logsBloom="0x" + "ff" * 256),
    "no_block_hashes": remove_key("blockHash"),
    "gap_of_a_system_transaction": lambda block: edit_transaction(block.receipts[3], transactionIndex="0x9"),
    "no_transaction_indexes": remove_key("transactionIndex"),
    "no_transaction_list": lambda block: block.header.pop("transactions"),
    "root_beside_status": lambda block: [item.update(root=OTHER_HASH) for item in block.receipts],
    "empty_root": lambda block: [item.update(root="0x") for item in block.receipts],
    "boolean_status": lambda block: [item.update(status=item["status"] == "0x1") for item in block.receipts],
    "reversed_receipts": lambda block: block.receipts.reverse(),
    "reversed_logs": lambda block: [item["logs"].reverse() for item in block.receipts],
    "log_index_by_transaction": lambda block: [
        log.update(logIndex=hex(index)) for item in block.receipts for index, log in enumerate(item["logs"])
    ],
    "constant_log_index": lambda block: [log.update(logIndex="0x0") for log in block.logs],
    "transaction_without_receipt": lambda block: block.header["transactions"].insert(1, OTHER_HASH),
}


@pytest.mark.parametrize("name", DAMAGE)
def test_damage_is_a_mismatch_and_teaches_nothing(name):
    DAMAGE[name](block := Block())
    assert isinstance(verify(block), Mismatch)
    assert learn_profile(block.header, block.receipts, profile=ROOTED) == ROOTED


@pytest.mark.parametrize("name", STRUCTURAL_DAMAGE)
def test_structural_damage_is_no_pass_without_a_root(name):
    DAMAGE[name](block := Block())
    assert isinstance(verify(block, ROOTLESS), Mismatch | Unavailable)


@pytest.mark.parametrize("name", HARMLESS_FORMS)
def test_harmless_forms_are_proven_with_their_logs_in_order(name):
    block = Block()
    expected = [decode_hex(log["address"]) for log in block.logs]
    HARMLESS_FORMS[name](block)
    verified = build_verified_block(*parse_block(block.header, block.receipts), ROOTED)
    logs = verified.logs
    assert verified.verdict == Proven()
    assert list(map(bytes, logs.address)) == expected
    assert logs == logs.sort_unique() and set(logs.block_timestamp) == {1_700_000_000}
    block.receipts[2]["logs"] = block.receipts[2]["logs"][1:] or block.receipts[0]["logs"]
    assert isinstance(verify(block), Mismatch)


@pytest.mark.parametrize("rows", [[0], [1], [0, 1], [2], [3], [2, 4]])
def test_logs_with_an_unknown_index_are_proven_in_their_served_order(rows):
    block = Block()
    for row in rows:
        block.logs[row]["logIndex"] = "0xffffffffffffffff"
    verified = build_verified_block(*parse_block(block.header, block.receipts), ROOTED)
    assert verified.verdict == Proven()
    assert sorted(map(bytes, verified.logs.address)) == sorted(
        decode_hex(log["address"]) for log in block.logs
    )
    block.logs[rows[0]]["data"] = "0x7777"
    assert isinstance(verify(block), Mismatch | Unavailable)


@pytest.mark.parametrize("key", ["type", "status", "cumulativeGasUsed"])
def test_receipts_without_a_committed_field_are_only_consistent(key):
    remove_key(key)(block := Block())
    assert verify(block) == Consistent(True, f"a receipt has no {key}")
    block.receipts.pop()
    assert verify(block).is_partial


def test_unknown_type_is_unavailable_although_the_root_matches():
    block = Block()
    block.add_receipt([1], type="0x55")
    assert verify(block.seal()) == Unavailable("receipt type 0x55 has no known encoding", has_receipts=True)
    assert learn_profile(block.header, block.receipts).receipt_encoding is None


@pytest.mark.parametrize("profile", [ROOTED, ROOTLESS])
def test_empty_array_is_no_evidence(profile):
    block = Block()
    block.receipts.clear()
    assert verify(block, profile) == Unavailable("no receipts are served")


def test_without_a_root_a_missing_receipt_or_bloom_bit_is_only_partial():
    """Ethermint's failed transactions have no receipt, and may have bloom bits."""
    block = Block()
    assert verify(block, ROOTLESS).is_bloom_confirmed
    block.receipts[0]["logs"].pop()
    assert verify(block, ROOTLESS).is_partial
    assert not verify(block, ChainProfile()).is_bloom_confirmed
    block.seal().header["transactions"].append(OTHER_HASH)
    assert verify(block, ROOTLESS).is_partial


@pytest.mark.parametrize(("profile", "verdict"), [(ROOTED, Proven), (ROOTLESS, Consistent)])
@pytest.mark.parametrize("log_counts", [(), (2, 1)])
def test_transaction_that_the_parent_block_lists_too(profile, verdict, log_counts):
    block, parent = Block(log_counts), Block(seed=1, number=NUMBER - 1)
    block.header["parentHash"] = parent.header["hash"]
    block.header["transactions"].append(parent.header["transactions"][0])
    block.receipts.append(parent.receipts[0])
    verified = build_verified_block(*parse_block(block.header, block.receipts), profile)
    assert isinstance(verified.verdict, verdict) and len(verified.logs) == sum(log_counts)


def test_synthetic_root_under_a_public_chain_id_is_not_used():
    block = Block()
    block.header["receiptsRoot"] = OTHER_HASH
    profile = learn_profile(block.header, block.receipts, ETHEREUM)
    assert profile.receipt_encoding is None and isinstance(verify(block, profile), Consistent)
    assert not can_exclude(parse_block(block.header, [])[0], ABSENT_FILTER, profile)


def test_empty_block_shows_no_encoding_and_a_later_one_does():
    empty, block = Block([]), Block()
    profile = learn_profile(empty.header, empty.receipts)
    assert profile == ChainProfile()
    assert learn_profile(block.header, block.receipts, profile=profile) == ROOTED
    assert verify(empty) == Proven()


def test_empty_root_of_a_block_with_transactions_proves_nothing():
    block = Block([0])
    block.header["receiptsRoot"] = Block([]).header["receiptsRoot"]
    assert isinstance(verify(block), Consistent)
    block.receipts.clear()
    assert isinstance(verify(block), Unavailable)


def test_receipts_before_byzantium():
    block, profile = Block(number=1_000), get_chain_profile(ETHEREUM)
    for receipt in block.receipts:
        receipt |= {"root": OTHER_HASH, "type": "0x0"}
    assert verify(block.seal(), profile) == Proven()
    assert learn_profile(block.header, block.receipts, ETHEREUM, profile) == profile
    remove_key("root")(block)
    assert isinstance(verify(block, profile), Consistent)
    assert isinstance(verify(block, ROOTED), Mismatch)


def test_fork_with_status_from_the_start_loses_that_exception():
    block = Block(number=1_000)
    profile = learn_profile(block.header, block.receipts, ETHEREUM)
    DAMAGE["data"](block)
    assert isinstance(verify(block, profile), Mismatch)


@pytest.mark.parametrize("chain_id", [BASE, UNKNOWN_CHAIN])
def test_deposits(chain_id):
    block = Block()
    block.add_receipt([32], type="0x7e", depositNonce="0x1234", depositReceiptVersion="0x1")
    profile = learn_profile(block.seal().header, block.receipts, chain_id, get_chain_profile(chain_id))
    assert profile.receipt_encoding == "optimism"
    for key, verdict in ("to", Proven), ("depositReceiptVersion", Proven), ("depositNonce", Consistent):
        block.receipts[-1].pop(key, None)
        assert isinstance(verify(block, profile), verdict)


def test_exceptions_of_one_chain_do_not_apply_to_another():
    block = Block()
    block.add_receipt([32], type="0x7e")
    ethereum, scroll = get_chain_profile(ETHEREUM), get_chain_profile(SCROLL)
    assert verify(block.seal(), scroll) == Proven()
    assert learn_profile(block.header, block.receipts, ETHEREUM, ethereum) == ethereum
    assert isinstance(verify(block, ethereum), Unavailable)
    DAMAGE["data"](block)
    assert isinstance(verify(block, scroll), Mismatch)


def test_celo_commits_to_the_base_fee():
    block = Block()
    block.add_receipt([], type="0x7b", baseFee="0x5d21dba00")
    assert verify(block.seal(), get_chain_profile(CELO)) == Proven()


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("chain_id", [POLYGON, UNKNOWN_CHAIN, ETHEREUM])
def test_state_sync_is_kept_outside_the_root(chain_id, is_listed):
    block = Block()
    derived_hash = keccak(b"matic-bor-receipt-" + NUMBER.to_bytes(8) + decode_hex(block.header["hash"]))
    block.add_receipt([32, 32], transactionHash=f"0x{derived_hash.hex()}", type="0x0")
    block.header["transactions"] += [f"0x{derived_hash.hex()}"] * is_listed
    profile = learn_profile(block.header, block.receipts, chain_id, get_chain_profile(chain_id))
    verified = build_verified_block(*parse_block(block.header, block.receipts), profile)
    assert isinstance(verified.verdict, Mismatch if chain_id == ETHEREUM else Proven)
    assert len(verified.logs) == 8 and profile.has_reliable_blooms
    assert profile.has_logs_outside_root == (chain_id != ETHEREUM)


@pytest.mark.parametrize(("chain_id", "verdict"), [(HYPER_EVM, Proven), (UNKNOWN_CHAIN, Mismatch)])
def test_unlisted_receipt_without_gas_needs_the_chain_table(chain_id, verdict):
    block = Block()
    block.add_receipt([32], cumulativeGasUsed="0x0")
    profile = learn_profile(block.header, block.receipts, chain_id, get_chain_profile(chain_id))
    assert isinstance(verify(block, profile), verdict)


@pytest.mark.parametrize("has_marker", [False, True])
def test_deferred_header_neither_refutes_nor_excludes(has_marker):
    block, settled = Block(), Block(seed=1)
    profile = ROOTED if has_marker else get_chain_profile(AVALANCHE)
    assert verify(block, profile) == Proven()
    block.header |= {key: settled.header[key] for key in ("receiptsRoot", "logsBloom")}
    block.header |= {"settledHeight": hex(NUMBER - 6)} if has_marker else {}
    assert isinstance(verify(block, profile), Consistent)
    assert not can_exclude(parse_block(block.header, [])[0], ABSENT_FILTER, profile)


def test_xdc_logs_have_another_block_hash():
    DAMAGE["all_log_block_hashes"](block := Block())
    assert verify(block, merge_profiles(ROOTED, get_known_profile(XDC))) == Proven()


def test_can_exclude_needs_positive_evidence():
    block = Block()
    header = parse_block(block.header, [])[0]
    assert can_exclude(header, ABSENT_FILTER, ROOTED)
    assert not can_exclude(
        header, LogFilter(None, pack_addresses([decode_hex(block.logs[0]["address"])])), ROOTED
    )
    assert not can_exclude(replace(header, logs_bloom=None), ABSENT_FILTER, ROOTED)
    for profile in (
        ChainProfile(),
        ROOTLESS,
        ChainProfile("ethereum"),
        replace(ROOTED, has_logs_outside_root=True),
    ):
        assert not can_exclude(header, ABSENT_FILTER, profile)


def test_one_stale_bloom_ends_all_exclusion():
    block = Block()
    block.header["logsBloom"] = Block(seed=1).header["logsBloom"]
    profile = learn_profile(block.header, block.receipts, profile=ROOTED)
    assert verify(block, profile) == Proven()
    assert not can_exclude(parse_block(Block().header, [])[0], ABSENT_FILTER, profile)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 3), min_size=1, max_size=5), st.data())
def test_no_changed_digit_of_a_stored_field_passes(log_counts, data):
    block = Block(log_counts, data_sizes=[1, 40])
    log = data.draw(st.sampled_from(block.logs))
    key = data.draw(st.sampled_from(sorted(log.keys() - {"logIndex", "topics"})))
    index = data.draw(st.integers(2, len(log[key]) - 1))
    digit = int(log[key][index], 16) ^ data.draw(st.integers(1, 15))
    log[key] = f"{log[key][:index]}{digit:x}{log[key][index + 1 :]}"
    assert isinstance(verify(block), Mismatch)


def test_merging_profiles_does_not_depend_on_their_order():
    profiles = [ROOTED, ChainProfile("optimism", status_start_block=0), get_known_profile(ETHEREUM)]
    expected = ChainProfile("optimism", has_exact_blooms=True, status_start_block=0)
    for first, second, third in itertools.permutations(profiles):
        assert merge_profiles(merge_profiles(first, second), third) == expected

"""Finds out whether a check has failed because of its target, or because of its shape."""

import contextlib

from chainfill.ingest.admission.ranges import examine_failed_check
from chainfill.ingest.blocks.other_log_hashes import is_log_of_block
from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult, CheckTarget, choose_check_blocks
from chainfill.ingest.sources.get_logs.gap_checks import Check
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.observations import AbandonedLog, ProbeNeeded
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import RpcError
from chainfill.rpc.request_context import RequestContext


class CheckTargets:
    """`client` is for the endpoint of `context`. `skipped_blocks` gains the numbers without a block."""

    def __init__(self, client: EndpointClient, context: RequestContext, skipped_blocks: set[int]) -> None:
        self._client = client
        self._context = context
        self._skipped_blocks = skipped_blocks

    async def drop_void_checks(
        self, batch: Batch, checks: list[CheckResult]
    ) -> tuple[Batch, list[CheckResult]]:
        """No endpoint has a skipped block number, or a log that a reorg below finality has removed."""
        report = self._context.report
        passed_targets = {check.target for check in checks if check.has_passed}
        for target in {target for _, target in batch.checks} - passed_targets:
            has_log_array = any(check.has_log_array for check in checks if check.target == target)
            if not report.refused_count and await self._is_target_void(batch, target, has_log_array):
                kept = [entry for entry in batch.checks if entry[1] != target]
                if report.failed_count == len(batch.checks) - len(kept):
                    report.outcome = Outcome.SUCCESS
                batch = batch._replace(checks=kept)
                checks = [check for check in checks if check.target != target]
        return batch, checks

    async def find_skipped_blocks(self, numbers: list[int]) -> bool:
        """Return whether the chain skips one of `numbers`, and that was not known yet."""
        known_count = len(self._skipped_blocks)
        with contextlib.suppress(RpcError):
            headers = await self._client.get_headers(numbers)
            self._skipped_blocks.update(header.number for header in headers if header and header.is_skipped)
        return len(self._skipped_blocks) > known_count

    async def examine_check(self, check: CheckResult, lowest_block: int) -> bool:
        """Return whether a persistent fault affects the shape of `check`, whose target is a log."""
        assert not isinstance(check.target, int)
        blocks = choose_check_blocks(
            check.block_number, self._context.limits, lowest_block, self._skipped_blocks
        )
        return await examine_failed_check(self._client, check.target, blocks)

    async def _is_target_void(self, batch: Batch, target: CheckTarget, has_log_array: bool) -> bool:
        if isinstance(target, int):
            await self.find_skipped_blocks([target])
            return target in self._skipped_blocks
        references = self._context.limits.lowest_reference_log, self._context.limits.highest_reference_log
        if target in references or (Check.INDEX, target) in batch.checks:
            with contextlib.suppress(RpcError):
                [header] = await self._client.get_headers([target.block_number])
                if header is not None and header.hash != target.block_hash:
                    # On some chains no log has the hash of its header.
                    if not await is_log_of_block(self._client, target, header.hash):
                        self._client.report(AbandonedLog(target))
                    self._client.report(ProbeNeeded())
                    return True
        if has_log_array or self._context.report.outcome is not Outcome.UNKNOWN_BLOCK:
            return False
        return await self.find_skipped_blocks([max(0, target.block_number - 1), target.block_number + 1])

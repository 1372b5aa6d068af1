"""Makes one method raise for the chain `faulty` while CHAINFILL_FAULT_FILE holds that fault's name."""

import inspect
import os
import pkgutil
from pathlib import Path

FAULTS = {
    "leader": ("coordinator.chain_leader:ChainLeader", "_decide_maintenance", lambda self: self.key),
    "progress": ("coordinator.progress.reporter:ProgressReporter", "get_progress", lambda self: self._name),
    "dispatcher": (
        "coordinator.scheduling.task_assigner:TaskAssigner",
        "assign_tasks",
        lambda self: self.chain.key,
    ),
    "replica": ("metastore.replica:ChainReplica", "synchronize", lambda self: self.chain_key),
    "task": ("worker.tasks.runner:TaskRunner", "run", lambda self: self.task.chain),
    "view": ("worker.chain_view:ChainView", "apply_update", lambda _self, update: update.chain),
}


def install_fault(name, class_name, method_name, get_chain_key):
    owner = pkgutil.resolve_name(f"chainfill.{class_name}")
    method = getattr(owner, method_name)

    def check_fault(arguments):
        is_faulty = get_chain_key(*arguments[: get_chain_key.__code__.co_argcount]).startswith("faulty")
        if is_faulty and Path(os.environ["CHAINFILL_FAULT_FILE"]).read_text() == name:
            # A replica never sees a provider URL.
            raise RuntimeError(f"fault in {name} {'' if name == 'replica' else os.environ['PROVIDER_KEY']}")

    def call_method(*arguments, **options):
        check_fault(arguments)
        return method(*arguments, **options)

    async def await_method(*arguments, **options):
        return await call_method(*arguments, **options)

    setattr(owner, method_name, await_method if inspect.iscoroutinefunction(method) else call_method)


for fault_name, fault in FAULTS.items():
    install_fault(fault_name, *fault)

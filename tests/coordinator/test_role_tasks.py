"""A chain's cleanup delays only that chain, and not for good."""

import asyncio

from chainfill.coordinator.role_tasks import CANCEL_INTERVAL_SECONDS, RoleTasks


def test_hanging_cleanup_delays_no_other_chain_and_is_interrupted(virtual_loop):
    running = set()

    async def run_role(key, role):
        running.add((key, role))
        try:
            await asyncio.Future()
        finally:
            running.remove((key, role))
            if (key, role) == ("a", "leader"):
                await asyncio.Future()

    async def change_roles():
        async with asyncio.TaskGroup() as group:

            def update_roles():
                tasks.stop_outdated_tasks(roles)
                for key, role in tasks.list_missing_roles(roles).items():
                    tasks.start_task(key, role, run_role(key, role))

            tasks, roles = RoleTasks(group, update_roles), {"a": "leader", "b": "standby"}
            update_roles()
            await asyncio.sleep(1)
            roles = {"a": "standby", "b": "leader"}
            update_roles()
            await asyncio.sleep(0.01)
            assert running == {("b", "leader")}
            await asyncio.sleep(CANCEL_INTERVAL_SECONDS)
            assert running == set(roles.items())
            roles = {}
            update_roles()

    virtual_loop.run_until_complete(change_roles())

"""How the copy of a view continues after refused cursors, without a server or a database."""

from unittest.mock import Mock

import pytest

from chainfill.api_requests import ApiRequestError
from chainfill.sinks.postgres.view_follower import _ViewCopy
from chainfill.sinks.postgres.view_tables import StoredView
from chainfill.view_feed import ViewUpdate


def copy_changes(rollbacks):
    """`rollbacks` has `ancestor_block` and `resume_cursor` for each refused cursor."""
    requests, table = [], Mock()
    table.delete_groups_above.side_effect = lambda block_number: [b"above %d" % block_number]

    def fetch_view_update(_, request):
        requests.append(request)
        if request.cursor in rollbacks:
            details = dict(zip(("ancestor_block", "resume_cursor"), rollbacks[request.cursor], strict=True))
            raise ApiRequestError("rolled back", "reorg", details)
        return ViewUpdate([], [], None, "new", request.to_block, 1)

    client = Mock(fetch_view_update=fetch_view_update)
    _ViewCopy(client, table, StoredView(100, 50, "stored"), 50).copy_changes(101, may_reload=True)
    table.save_position.assert_called_once_with(StoredView(101, 50, "new"))
    return requests, table


@pytest.mark.parametrize("second_rollback", [(-1, None), (49, "below finality")])
def test_view_is_reloaded_if_the_resume_cursor_is_refused(second_rollback):
    requests, table = copy_changes({"stored": (90, "resumed"), "resumed": second_rollback})
    assert [request.cursor for request in requests] == ["stored", "resumed", None]
    table.delete_all_groups.assert_called_once()


def test_groups_of_consecutive_rollbacks_are_all_fetched_again():
    requests, table = copy_changes({"stored": (90, "resumed"), "resumed": (80, "resumed again")})
    assert requests[-1].keys == [b"above 90", b"above 80"]
    table.delete_all_groups.assert_not_called()

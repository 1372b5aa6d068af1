"""A SQL process that its client's hangup is about to end takes no further connection."""

import socket
import sys
from unittest.mock import Mock

import pytest

from chainfill.query.confined import workers
from chainfill.query.readers.frames import receive_frame
from chainfill.query.sql import messages


@pytest.mark.parametrize("sends_outcome", [False, True])
def test_process_is_not_reused_after_a_hangup_during_its_query(monkeypatch, sends_outcome):
    monkeypatch.setattr(workers, "exit_on_hangup", Mock())  # Its thread has not been scheduled yet.
    monkeypatch.setattr(workers.os, "_exit", sys.exit)
    client_end, worker_end = socket.socketpair()
    channel = Mock(receive_connection=lambda: worker_end)

    with pytest.raises(SystemExit), workers._accept_client(channel, True) as client:
        client_end.close()
        if sends_outcome:
            client.send_outcome(messages.Failure("the scan has failed"))
        else:
            receive_frame(client.connection)

    channel.report_idle.assert_not_called()

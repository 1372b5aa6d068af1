"""Log output of the supervisor and of the processes that it starts."""

import logging
import sys
from collections.abc import Mapping
from datetime import UTC, datetime

import msgspec

from chainfill.runtime.printable import escape_unprintable
from chainfill.runtime.redaction import redact_text, register_secrets


class _StderrHandler(logging.Handler):
    """Writes each record with one call, so that the lines of several processes do not mix."""

    def __init__(self, is_json: bool, process_name: str) -> None:
        super().__init__()
        self._is_json = is_json
        self._process_name = process_name

    def emit(self, record: logging.LogRecord) -> None:
        try:
            # Progress bars replace `sys.stderr`, so it is looked up for every record.
            sys.stderr.write(self._format_line(record) + "\n")
        except Exception:
            self.handleError(record)

    def _format_line(self, record: logging.LogRecord) -> str:
        message = escape_unprintable(redact_text(self.format(record)), kept="\n")
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        time = time.replace("+00:00", "Z")
        if not self._is_json:
            message = message.replace("\n", "\n  ")  # Only a record starts in the first column.
            return f"{time} {record.levelname:<7} {self._process_name}: {message}"
        fields = {
            "time": time,
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": message,
        }
        return msgspec.json.encode(fields).decode()


def configure_logging(is_json: bool, process_name: str, redactions: Mapping[str, str] | None = None) -> None:
    """Send the log to stderr. `redactions` maps secrets to their replacements, in tracebacks too."""
    register_secrets(redactions or {})
    handler = _StderrHandler(is_json, process_name)
    logging.basicConfig(level=logging.WARNING, format="%(message)s", handlers=[handler], force=True)
    logging.getLogger("chainfill").setLevel(logging.INFO)
    logging.captureWarnings(True)

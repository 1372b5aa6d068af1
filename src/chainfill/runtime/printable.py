"""Makes text from a chain or a provider safe for a log or a terminal."""


def escape_unprintable(text: str, kept: str = "") -> str:
    """Write each control character that is not in `kept` as Python does, such as `\\n` or `\\x1b`."""
    if text.isprintable():
        return text
    return "".join(item if item.isprintable() or item in kept else ascii(item)[1:-1] for item in text)


def shorten_text(text: str, max_length: int) -> str:
    """Keep both ends, since a message often quotes a long value between its subject and its cause."""
    kept_length = (max_length - len("...")) // 2
    return text if len(text) <= max_length else f"{text[:kept_length]}...{text[-kept_length:]}"

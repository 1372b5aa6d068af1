"""Turns the options for an existing etcd and an existing S3 bucket into store locations."""

import os
import re
from pathlib import Path

from chainfill.runtime.errors import ChainfillError
from chainfill.settings import EtcdLocation, S3Location
from chainfill.supervisor.topology import split_list


def locate_external_etcd(
    urls: str, key_prefix: str, ca_file: Path | None, certificate_file: Path | None, key_file: Path | None
) -> EtcdLocation | None:
    files = [path and path.absolute() for path in (ca_file, certificate_file, key_file)]
    if not (member_urls := _parse_urls("--etcd", urls)):
        if any(files):
            raise ChainfillError("--etcd-ca-file, --etcd-cert-file and --etcd-key-file need --etcd")
        return None
    username, _, password = os.environ.get("CHAINFILL_ETCD_USER", "").partition(":")
    # The separator keeps one prefix from containing another.
    key_prefix = key_prefix.removesuffix("/") + "/"
    return EtcdLocation(
        member_urls, key_prefix, files[0], files[1], files[2], username or None, password or None
    )


def locate_external_bucket(bucket: str | None, endpoints: str, region: str) -> S3Location | None:
    """The S3 client reads its credentials from the environment, so they are not stored."""
    if bucket is None and endpoints:
        raise ChainfillError("--s3-endpoint needs --s3-bucket")
    return None if bucket is None else S3Location(_parse_urls("--s3-endpoint", endpoints), bucket, region)


def _parse_urls(option: str, text: str) -> tuple[str, ...]:
    urls = tuple(url.rstrip("/") for url in split_list(text))
    for index, url in enumerate(urls):
        # The message omits the URL, which may hold a password.
        if not re.fullmatch(r"https?://[^@\s]+", url):
            raise ChainfillError(
                f"{option}: URL {index + 1} must start with http:// or https:// and hold no login"
            )
    return urls

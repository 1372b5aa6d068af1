# Installation and the operator's mistakes

## Problem

The tests ran in one environment: Python 3.11 built on the same machine, the pinned packages, no proxy, and as root.
Each other environment that was tried broke something.

| Environment | What failed | Change |
|---|---|---|
| `make install` on Python 3.15 | The pinned NumPy has no wheel for it, so pip began to compile it | The pins are resolved for all Python versions |
| The lowest versions that `pyproject.toml` allowed | pure-protobuf 3.1.0 refused the etcd messages, so no cluster started | The lower bounds are the tested releases |
| conda-forge's Python | It has no `os.memfd_create`, so every CSV export failed | The encoder no longer calls it |
| `HTTP_PROXY` without `NO_PROXY` | The S3 client sent Garage's requests to the proxy, and the cluster never became ready | The supervisor adds its peers to `NO_PROXY` |
| A server that loses power during an export | The client only reads, gets no RST, and waited for its timeout of 1,900 s | TCP keepalive |

| Option that lost | Why |
|---|---|
| Search for each package's lowest working version | Nothing would keep those bounds true without a second CI run |
| Pin versions only on Python 3.11 | Other versions would get untested packages |
| Remove the proxy variables in the supervisor | An existing S3 bucket and conda-forge may need the proxy |
| A shorter timeout for exports | A SQL query may be silent for 30 minutes |

## Backups

`backup` replaced any file, so `chainfill backup chainfill.toml`, typed like `run` and `apply`, destroyed the config.
After a loss of the metadata, a scheduled backup would have initialized the empty store and replaced the last good
backup with it. An `--overwrite` flag solves only the first, since every scheduled job would pass it. So `backup`
replaces only a file that decodes as a backup, and refuses a store without a format version.

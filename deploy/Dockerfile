# Build from the repository's root: docker build --file deploy/Dockerfile --tag chainfill .
# docs/deployment.md has the steps to run it.

FROM python:3.11-slim-bookworm

# With etcd on PATH, a node installs nothing at its start. libseccomp confines SQL.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server libseccomp2 \
    && rm -rf /var/lib/apt/lists/*

COPY pyproject.toml constraints.txt README.md LICENSE /usr/src/chainfill/
COPY src /usr/src/chainfill/src
RUN python -m venv /opt/chainfill \
    && /opt/chainfill/bin/pip install --no-cache-dir --constraint /usr/src/chainfill/constraints.txt /usr/src/chainfill

# A new volume gets this directory's owner.
RUN useradd --uid 10001 --no-create-home --home-dir /var/lib/chainfill chainfill \
    && install --directory --owner chainfill --group chainfill --mode 700 /var/lib/chainfill

# The user cannot write the compiled kernels beside the package.
ENV PATH=/opt/chainfill/bin:$PATH \
    NUMBA_CACHE_DIR=/var/lib/chainfill/kernels
USER chainfill
# Every command finds the default --data-dir, chainfill-data, in this directory.
WORKDIR /var/lib/chainfill
VOLUME /var/lib/chainfill

EXPOSE 8080
HEALTHCHECK --interval=10s --timeout=5s --start-period=2m \
    CMD ["python", "-c", "from urllib.request import *; build_opener(ProxyHandler({})).open('http://127.0.0.1:8080/readyz')"]
ENTRYPOINT ["chainfill"]
CMD ["run", "/etc/chainfill/chainfill.toml", "--api-bind", "0.0.0.0"]

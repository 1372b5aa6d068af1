"""The cluster's mutual TLS: both ends of a connection present a certificate of the cluster's authority."""

import ssl
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ClusterTls:
    """The certificate files of one node. The supervisor writes them before it starts any process."""

    directory: Path

    @property
    def ca_file(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def certificate_file(self) -> Path:
        """The node's certificate and its private key, for both ends of a connection."""
        return self.directory / "node.pem"

    def create_client_context(self) -> ssl.SSLContext:
        """Accept only a node of this cluster, at its advertised host, its bind address or loopback."""
        return self._create_context(ssl.Purpose.SERVER_AUTH)

    def create_server_context(self) -> ssl.SSLContext:
        """Accept only clients that present a certificate of this cluster."""
        context = self._create_context(ssl.Purpose.CLIENT_AUTH)
        context.num_tickets = 0  # No client resumes a session, and tickets take a fifth of a handshake.
        return context

    def _create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        context = ssl.create_default_context(purpose, cafile=self.ca_file)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.certificate_file)
        return context

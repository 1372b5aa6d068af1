"""Mutual TLS from the shared secret.

Every node derives the same Ed25519 authority and issues its own certificate with it. Ed25519 signatures
are deterministic, so the files are the same at every start.
"""

import ipaddress
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from chainfill.runtime.files import write_file
from chainfill.runtime.key_derivation import derive_key
from chainfill.supervisor.topology import LOOPBACK_HOST, NodePlan

_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "chainfill cluster")])
_NODE_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "chainfill node")])


def derive_signing_key(secret: str, purpose: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(derive_key(secret, purpose))


def write_certificates(plan: NodePlan) -> None:
    authority_key = derive_signing_key(plan.secret, "certificate authority")
    node_key = derive_signing_key(plan.secret, f"certificate of {plan.name}")
    signing_only = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=True,
        crl_sign=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    authority = (
        _start_certificate(_AUTHORITY_NAME, authority_key, authority_key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signing_only, critical=True)
        .sign(authority_key, None)
    )
    hosts = sorted({plan.peer.host, plan.bind_host, LOOPBACK_HOST})
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    certificate = (
        _start_certificate(_NODE_NAME, node_key, authority_key)
        .add_extension(x509.SubjectAlternativeName(map(_to_general_name, hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .sign(authority_key, None)
    )
    pem = serialization.Encoding.PEM
    private_key = node_key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_file(plan.tls.ca_file, authority.public_bytes(pem))
    write_file(plan.tls.certificate_file, certificate.public_bytes(pem) + private_key)


def _start_certificate(
    subject: x509.Name, key: Ed25519PrivateKey, authority_key: Ed25519PrivateKey
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_AUTHORITY_NAME)
        .public_key(key.public_key())
        .serial_number(int.from_bytes(key.public_key().public_bytes_raw()[:16]))
        # The secret is the credential, so expiry would add nothing but a dependence on the clock.
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False
        )
    )


def _to_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)

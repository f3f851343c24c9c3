"""Connects to the cluster that the environment variables describe."""

import os
from urllib.parse import urlsplit

import etcd3

ENDPOINTS = os.environ["ENDPOINTS"].split(",")
# Only turns a hang into a failure. The client applies it to watch creation and to unary calls.
TIMEOUT_SECONDS = 60


def connect_to_members(**options: str | None) -> list[etcd3.Etcd3Client]:
    """Returns one client for each member.

    They stay open, because closing one makes its watch thread print a traceback.
    """
    if "CA_FILE" in os.environ:
        options = {
            "ca_cert": os.environ["CA_FILE"],
            "cert_cert": os.environ["CERT_FILE"],
            "cert_key": os.environ["KEY_FILE"],
            "user": "root",
            "password": os.environ["PASSWORD"],
            **options,
        }
    return [etcd3.client(url.hostname, url.port, timeout=TIMEOUT_SECONDS, **options) for url in map(urlsplit, ENDPOINTS)]

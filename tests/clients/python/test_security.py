import unittest
from collections.abc import Callable

import grpc

from connect import connect_to_members


class SecurityTest(unittest.TestCase):
    def assert_status(self, expected_code: grpc.StatusCode, function: Callable[..., object], *arguments: str, **options: str | None) -> None:
        with self.assertRaises(grpc.RpcError) as caught:
            function(*arguments, **options)
        self.assertEqual(expected_code, caught.exception.code())

    def test_user_reaches_only_keys_of_its_role(self) -> None:
        first, second, _ = connect_to_members(user="app")
        first.put("/app/key", "x")
        self.assertEqual(b"x", second.get("/app/key")[0])
        self.assert_status(grpc.StatusCode.PERMISSION_DENIED, second.get, "/other")
        self.assert_status(grpc.StatusCode.PERMISSION_DENIED, second.put, "/other", "x")

    def test_client_without_user_is_refused(self) -> None:
        client, _, _ = connect_to_members(user=None, password=None)
        self.assert_status(grpc.StatusCode.INVALID_ARGUMENT, client.get, "/app/key")

    def test_wrong_password_is_refused(self) -> None:
        self.assert_status(grpc.StatusCode.INVALID_ARGUMENT, connect_to_members, password="wrong")

    def test_client_without_certificate_is_refused(self) -> None:
        self.assert_status(grpc.StatusCode.UNAVAILABLE, connect_to_members, cert_cert=None, cert_key=None)

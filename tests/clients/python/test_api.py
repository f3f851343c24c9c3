import hashlib
import io
import itertools
import os
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import etcd3
import grpc

from connect import ENDPOINTS, connect_to_members


def read_value(client: etcd3.Etcd3Client, key: str) -> bytes | None:
    value, _ = client.get(key)
    return value


class APITest(unittest.TestCase):
    def setUp(self) -> None:
        self.first, self.second, self.third = connect_to_members()

    def test_write_is_readable_on_other_members(self) -> None:
        self.first.put("/kv/a", "old")
        self.assertEqual(b"old", self.second.put("/kv/a", "new", prev_kv=True).prev_kv.value)
        self.second.put("/kv/b", "other")
        pairs = self.third.get_prefix("/kv/", sort_order="descend")
        self.assertEqual(
            [(b"/kv/b", b"other", 1), (b"/kv/a", b"new", 2)],
            [(metadata.key, value, metadata.version) for value, metadata in pairs],
        )
        self.assertEqual(2, self.third.delete_prefix("/kv/").deleted)
        self.assertIsNone(read_value(self.first, "/kv/a"))

    def test_large_and_concurrent_requests_share_a_connection(self) -> None:
        values = {f"/concurrent/{index}": os.urandom(100 if index % 50 else 1 << 20) for index in range(200)}
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(self.first.put, values.keys(), values.values()))
            actual_values = pool.map(read_value, itertools.repeat(self.second), values.keys())
        self.assertEqual(list(values.values()), list(actual_values))

    def test_transaction_runs_selected_branch(self) -> None:
        self.assertTrue(self.first.put_if_not_exists("/txn", "old"))
        self.assertFalse(self.second.put_if_not_exists("/txn", "ignored"))
        self.assertTrue(self.second.replace("/txn", "old", "new"))
        operations = self.third.transactions
        succeeded, responses = self.third.transaction(
            compare=[operations.value("/txn") == "old"],
            success=[operations.delete("/txn")],
            failure=[operations.get("/txn"), operations.txn([operations.version("/txn") == 2], [operations.put("/nested", "x")], [])],
        )
        self.assertFalse(succeeded)
        self.assertEqual([b"new"], [value for value, _ in responses[0]])
        self.assertEqual(b"x", read_value(self.first, "/nested"))

    def test_watch_delivers_history_then_new_events(self) -> None:
        revision = self.first.put("/watch/a", "1").header.revision
        events, cancel = self.second.watch_prefix("/watch/", start_revision=revision, prev_kv=True)
        self.first.put("/watch/a", "2")
        self.first.delete("/watch/a")
        self.assertEqual(
            [(etcd3.events.PutEvent, b"1", b""), (etcd3.events.PutEvent, b"2", b"1"), (etcd3.events.DeleteEvent, b"", b"2")],
            [(type(event), event.value, event.prev_value) for event in itertools.islice(events, 3)],
        )
        cancel()

    def test_watch_reports_compaction(self) -> None:
        old_revision = self.first.put("/compact", "old").header.revision
        new_revision = self.first.put("/compact", "new").header.revision
        self.first.compact(new_revision)
        with self.assertRaises(etcd3.exceptions.RevisionCompactedError) as caught:
            events, _ = self.first.watch("/compact", start_revision=old_revision)
            next(events)
        self.assertEqual(new_revision, caught.exception.compacted_revision)

    def test_lease_lives_while_renewed_then_expires(self) -> None:
        ttl_seconds = 10
        lease = self.first.lease(ttl_seconds)
        revision = self.first.put("/lease/renewed", "x", lease=lease).header.revision
        for _ in range(ttl_seconds + 2):
            time.sleep(1)
            self.assertGreater(next(self.second.refresh_lease(lease.id)).TTL, 0)
        self.assertEqual([b"/lease/renewed"], list(self.third.get_lease_info(lease.id).keys))
        event = self.third.watch_once("/lease/renewed", start_revision=revision + 1)
        self.assertIsInstance(event, etcd3.events.DeleteEvent)
        self.assertEqual(-1, lease.remaining_ttl)

    def test_revoked_lease_deletes_its_keys(self) -> None:
        lease = self.first.lease(600)
        self.first.put("/lease/revoked", "x", lease=lease)
        self.second.revoke_lease(lease.id)
        self.assertIsNone(read_value(self.third, "/lease/revoked"))
        with self.assertRaises(grpc.RpcError) as caught:
            self.third.put("/lease/revoked", "y", lease=lease)
        self.assertEqual(grpc.StatusCode.NOT_FOUND, caught.exception.code())

    def test_lock_excludes_clients_of_other_members(self) -> None:
        # With a timeout above 0, the client's retry fails on the API of Debian's tenacity.
        contender = self.second.lock("test")
        with self.first.lock("test") as lock:
            self.assertTrue(lock.is_acquired())
            self.assertFalse(contender.acquire(timeout=0))
        self.assertTrue(contender.acquire(timeout=0))
        self.assertTrue(contender.release())

    def test_status_names_listed_member_as_leader(self) -> None:
        members = list(self.first.members)
        self.assertIn(self.first.status().leader.id, [member.id for member in members])
        self.assertLessEqual(set(ENDPOINTS), {url for member in members for url in member.client_urls})

    def test_snapshot_ends_with_its_checksum(self) -> None:
        snapshot = io.BytesIO()
        self.first.snapshot(snapshot)
        content = snapshot.getvalue()
        self.assertEqual(hashlib.sha256(content[:-32]).digest(), content[-32:])

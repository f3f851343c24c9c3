const assert = require('node:assert/strict');
const { randomBytes } = require('node:crypto');
const { on, once } = require('node:events');
const { test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const { EtcdLeaseInvalidError, EtcdLockFailedError } = require('etcd3');
const { connectToMembers, endpoints } = require('./connect');

/**
 * @param {AsyncIterable<import('etcd3').IWatchResponse[]>} responses
 * @param {number} eventCount
 */
async function receiveEvents(responses, eventCount) {
  const events = [];
  for await (const [response] of responses) {
    events.push(...response.events);
    if (events.length >= eventCount) break;
  }
  return events;
}

test('a write is readable on the other members', async t => {
  const [first, second, third] = connectToMembers(t);
  const { header } = await first.put('/kv/a').value('old');
  assert.equal(await second.get('/kv/a'), 'old');
  assert.equal(String((await second.put('/kv/a').value('new').getPrevious()).value), 'old');
  await second.put('/kv/b').value('other');
  assert.deepEqual(await third.getAll().prefix('/kv/'), { '/kv/a': 'new', '/kv/b': 'other' });
  assert.deepEqual(await third.getAll().prefix('/kv/').sort('Key', 'Descend').limit(1).keys(), ['/kv/b']);
  assert.equal(await third.get('/kv/a').revision(header.revision), 'old');
  assert.equal((await third.delete().prefix('/kv/')).deleted, '2');
  assert.equal(await first.getAll().prefix('/kv/').count(), 0);
});

test('large and concurrent requests share a connection', async t => {
  const [first, second] = connectToMembers(t);
  const values = Array.from({ length: 500 }, (_, index) => randomBytes(index % 100 === 0 ? 1 << 20 : 100));
  await Promise.all(values.map((value, index) => first.put(`/concurrent/${index}`).value(value)));
  assert.deepEqual(await Promise.all(values.map((_, index) => second.get(`/concurrent/${index}`).buffer())), values);
});

test('a transaction runs the branch that its comparison selects', async t => {
  const [first, second] = connectToMembers(t);
  /** @type {(client: import('etcd3').Etcd3, value: string) => Promise<import('etcd3').ITxnResponse>} */
  const createKey = (client, value) =>
    client.if('/txn', 'Create', '==', 0).then(client.put('/txn').value(value)).else(client.get('/txn')).commit();
  assert.equal((await createKey(first, 'winner')).succeeded, true);
  const { succeeded, responses } = await createKey(second, 'loser');
  assert.equal(succeeded, false);
  assert.equal(String(responses[0].response_range.kvs[0].value), 'winner');
});

test('software transactions lose no increment', async t => {
  const clients = connectToMembers(t);
  const incrementCount = 4;
  await Promise.all(clients.map(async client => {
    for (let index = 0; index < incrementCount; index++) {
      await client.stm({ retries: 1000 }).transact(async transaction =>
        transaction.put('/stm').value(((await transaction.get('/stm').number()) ?? 0) + 1));
    }
  }));
  assert.equal(await clients[0].get('/stm').number(), incrementCount * clients.length);
});

test('a watch delivers history, then new events', async t => {
  const [first, second] = connectToMembers(t);
  const { header } = await first.put('/watch/a').value('1');
  const watcher = second.watch().prefix('/watch/').startRevision(header.revision).withPreviousKV().watcher();
  const responses = on(watcher, 'data');
  await once(watcher, 'connected');
  await first.put('/watch/a').value('2');
  await first.delete().key('/watch/a');
  const events = await receiveEvents(responses, 3);
  assert.deepEqual(
    events.map(event => [event.type, String(event.kv.value), event.prev_kv?.value.toString()]),
    [['Put', '1', undefined], ['Put', '2', '1'], ['Delete', '', '2']]);
  await watcher.cancel();
});

// create() resolves in a microtask after the `created` response. The client would emit an event in
// the same HTTP/2 frame before that, when the caller has no listener yet.
test('a listener that is added after create() receives the history', { timeout: 60_000 }, async t => {
  const [client] = connectToMembers(t);
  const { header } = await client.put('/history').value('x');
  for (let attempt = 0; attempt < 50; attempt++) {
    const watcher = await client.watch().key('/history').startRevision(header.revision).create();
    const [pair] = await once(watcher, 'put');
    assert.equal(pair.mod_revision, header.revision);
  }
});

test('a lease lives while it is renewed, and then expires', async t => {
  const [first, second] = connectToMembers(t);
  const ttlSeconds = 10;
  const lease = first.lease(ttlSeconds);
  await lease.put('/lease/renewed').value('x');
  const watcher = await second.watch().key('/lease/renewed').create();
  const deletion = once(watcher, 'delete');
  await sleep(1200 * ttlSeconds);
  assert.equal(await second.get('/lease/renewed'), 'x');
  lease.release();
  await deletion;
  assert.equal(await first.get('/lease/renewed'), null);
  await watcher.cancel();
});

test('a revoked lease deletes its keys and is reported as invalid', async t => {
  const [first, second] = connectToMembers(t);
  const lease = first.lease(600);
  await lease.put('/lease/revoked').value('x');
  const leaseID = await lease.grant();
  await lease.revoke();
  assert.equal(await second.get('/lease/revoked'), null);
  await assert.rejects(second.put('/lease/revoked').value('y').lease(leaseID).exec(), EtcdLeaseInvalidError);
});

test('a lock excludes clients of other members', async t => {
  const [first, second] = connectToMembers(t);
  const lock = await first.lock('/lock').acquire();
  await assert.rejects(second.lock('/lock').acquire(), EtcdLockFailedError);
  await lock.release();
  assert.equal(await second.lock('/lock').do(() => 'acquired'), 'acquired');
});

test('an election passes to the next candidate', async t => {
  const [first, second, third] = connectToMembers(t).map(client => client.election('test'));
  const firstCampaign = first.campaign('first');
  await once(firstCampaign, 'elected');
  const secondCampaign = second.campaign('second');
  const secondElected = once(secondCampaign, 'elected');
  assert.equal(await third.leader(), 'first');
  await firstCampaign.resign();
  await secondElected;
  assert.equal(await third.leader(), 'second');
  await secondCampaign.resign();
});

test('the status names a listed member as the leader', async t => {
  const [client] = connectToMembers(t);
  const { leader } = await client.maintenance.status();
  const { members } = await client.cluster.memberList({});
  assert.ok(members.some(member => member.ID === leader));
  const clientURLs = members.flatMap(member => member.clientURLs);
  assert.deepEqual(endpoints.filter(endpoint => !clientURLs.includes(endpoint)), []);
});

test('a compacted revision is refused', async t => {
  const [first, second] = connectToMembers(t);
  const { header: oldHeader } = await first.put('/compact').value('old');
  const { header: newHeader } = await first.put('/compact').value('new');
  await first.kv.compact({ revision: newHeader.revision });
  await assert.rejects(second.get('/compact').revision(oldHeader.revision).exec(), /required revision has been compacted/);
});

const assert = require('node:assert/strict');
const { on } = require('node:events');
const { test } = require('node:test');
const { Etcd3 } = require('etcd3');
const { endpoints } = require('./connect');

// The Go test waits for the key "started", then writes 0, 1, ... and "last" while it restarts members.
test('a watch resumes on another member without a gap', async t => {
  const client = new Etcd3({ hosts: endpoints });
  t.after(() => client.close());
  const watcher = await client.watch().key('counter').create();
  let disconnectionCount = 0;
  watcher.on('disconnected', () => disconnectionCount++);
  const puts = on(watcher, 'put');
  await client.put('started').value('');
  let expectedValue = 0;
  for await (const [{ value }] of puts) {
    if (String(value) === 'last') break;
    assert.equal(String(value), String(expectedValue++));
  }
  // A proxy must hide every restart.
  assert.equal(disconnectionCount > 0, process.env.THROUGH_PROXY !== 'true');
});

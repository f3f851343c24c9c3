const assert = require('node:assert/strict');
const { test } = require('node:test');
const etcd3 = require('etcd3');
const { connectToMembers, secureOptions } = require('./connect');

const password = secureOptions.auth?.password ?? '';

test('a user reaches only the keys of its role', async t => {
  const [first, second] = connectToMembers(t, { auth: { username: 'app', password } });
  await first.put('/app/key').value('x');
  assert.equal(await second.get('/app/key'), 'x');
  await assert.rejects(second.get('/other').exec(), etcd3.EtcdPermissionDeniedError);
  await assert.rejects(second.put('/other').value('x').exec(), etcd3.EtcdPermissionDeniedError);
});

test('changes to users and roles apply on the other members', async t => {
  const [root] = connectToMembers(t);
  const role = await root.role('reader').create();
  await role.grant({ permission: 'Read', range: etcd3.Range.prefix('/shared/') });
  const user = await root.user('reader').create(password);
  await user.addRole(role);
  await assert.rejects(root.role('reader').create(), etcd3.EtcdRoleExistsError);
  await assert.rejects(root.user('missing').delete(), etcd3.EtcdUserNotFoundError);
  await root.put('/shared/key').value('x');

  const [, reader] = connectToMembers(t, { auth: { username: 'reader', password } });
  assert.equal(await reader.get('/shared/key'), 'x');
  await assert.rejects(reader.delete().key('/shared/key').exec(), etcd3.EtcdPermissionDeniedError);
  await user.removeRole(role);
  await assert.rejects(reader.get('/shared/key').exec(), etcd3.EtcdPermissionDeniedError);
});

test('the client authenticates again after its token becomes invalid', async t => {
  const [root] = connectToMembers(t);
  const [, client] = connectToMembers(t, { auth: { username: 'app', password } });
  await client.put('/app/token').value('x');
  await root.user('app').setPassword(password);
  assert.equal(await client.get('/app/token'), 'x');
});

test('a wrong password is refused', async t => {
  const [client] = connectToMembers(t, { auth: { username: 'app', password: 'wrong' } });
  await assert.rejects(client.get('/app/key').exec(), etcd3.EtcdAuthenticationFailedError);
});

test('a client without a certificate is refused', { skip: !secureOptions.credentials }, async t => {
  assert.ok(secureOptions.credentials);
  const [client] = connectToMembers(t, { credentials: { rootCertificate: secureOptions.credentials.rootCertificate } });
  await assert.rejects(client.get('/app/key').exec(), etcd3.GRPCUnavailableError);
});

const { readFileSync } = require('node:fs');
const { Etcd3 } = require('etcd3');

const { ENDPOINTS = '', PASSWORD = '', CA_FILE, CERT_FILE = '', KEY_FILE = '', THROUGH_PROXY } = process.env;
const endpoints = ENDPOINTS.split(',');
const secureOptions = CA_FILE ? {
  auth: { username: 'root', password: PASSWORD },
  // The proxy serves without TLS.
  credentials: THROUGH_PROXY === 'true' ? undefined : {
    rootCertificate: readFileSync(CA_FILE),
    certChain: readFileSync(CERT_FILE),
    privateKey: readFileSync(KEY_FILE),
  },
} : {};

/**
 * Returns one client for each member. They close when the test ends.
 * @param {import('node:test').TestContext} t
 * @param {Partial<import('etcd3').IOptions>} [options]
 */
function connectToMembers(t, options = {}) {
  const clients = endpoints.map(hosts => new Etcd3({ hosts, ...secureOptions, ...options }));
  t.after(() => clients.forEach(client => client.close()));
  return clients;
}

module.exports = { connectToMembers, endpoints, secureOptions };

// console_test.go supplies the cluster and its data. SCREENSHOT_DIRECTORY, if set, gets a picture of each view.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { chromium } from 'playwright-core';
import { compareLines } from '../../../internal/api/console/static/difference.js';
import { formatKey } from '../../../internal/api/console/static/format.js';

const { ENDPOINT = '', PASSWORD = '', CHROMIUM, MEMBER_PID, SCREENSHOT_DIRECTORY } = process.env;
const browser = await chromium.launch({ executablePath: CHROMIUM, args: ['--disable-quic', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1'] });
after(() => browser.close());

/**
 * Fails the test after a script error, a breach of the policy, or a request with another target or with a query.
 * @param {import('node:test').TestContext} t
 * @param {string} user
 * @param {string} [password]
 */
async function openConsole(t, user, password = PASSWORD) {
  const page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  /** @type {string[]} */
  const faults = [];
  page.on('pageerror', error => faults.push(error.message));
  page.on('console', message => /Content Security|Trusted/.test(message.text()) && faults.push(message.text()));
  page.on('request', request => (!request.url().startsWith(ENDPOINT) || request.url().includes('?')) && faults.push(request.url()));
  t.after(() => assert.deepEqual(faults, []));
  const response = await page.goto(`${ENDPOINT}/ui`);
  assert.match(response?.headers()['content-security-policy'] ?? '', /default-src 'none'/);
  await page.getByLabel('User').fill(user);
  await page.getByLabel('Password').fill(password);
  await page.getByRole('button', { name: 'Log in' }).click();
  return {
    page,
    /** @type {(name: string, prefix?: string) => Promise<void>} */
    async openView(name, prefix) {
      await page.getByRole('link', { name }).click();
      await page.locator('main[aria-busy=false]').and(page.locator(`body:has(a[aria-current][href="#${name}"]) main`)).waitFor();
      if (prefix) {
        await page.getByLabel('Prefix').fill(prefix);
        await page.keyboard.press('Enter');
      }
    },
    /** @type {(pattern: RegExp, screenshotName?: string) => Promise<void>} */
    async expectText(pattern, screenshotName) {
      await page.locator('main', { hasText: pattern }).waitFor();
      if (SCREENSHOT_DIRECTORY && screenshotName) await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${screenshotName}.png` });
    },
  };
}

test('root sees each view', async t => {
  const { page, openView, expectText } = await openConsole(t, 'root');
  await expectText(/zone-a.*serving.*core.*zone-c.*unreachable/, 'overview');
  assert.equal(await page.locator('figure').count(), 4);
  await openView('Clients');
  await page.getByLabel('Rates').selectOption('3600');
  await expectText(/By user.*app.*By host.*127\.0\.0\.1.*By prefix.*\/app\//, 'clients');
  await openView('Locks');
  await expectText(/\/app\/lock.*holder.*app.*waiter 1 of 1/, 'locks');
  await openView('Leases');
  await expectText(/2 leases.*\/app\/lock\//, 'leases');
  await openView('Watchers', '/app/routes');
  await expectText(/\/app\/routes\/this prefix.*app/, 'watchers');
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length + document.cookie.length), 0);
});

test('the key browser pages, and shows changes only as text', async t => {
  const { page, openView, expectText } = await openConsole(t, 'app');
  await expectText(/permission denied/);
  await openView('Keys', '/app/many/');
  await expectText(/150 keys.*\/app\/many\/099/, 'keys');
  await page.getByRole('button', { name: 'Next' }).click();
  await expectText(/50 keys from.*\/app\/many\/100.*\/app\/many\/149/);
  await page.getByRole('button', { name: 'Previous' }).click();
  await expectText(/\/app\/many\/000/);

  await openView('Keys', '/app/routes/');
  await expectText(/\/app\/routes\/\\xff/);
  await page.getByRole('button', { name: '<img src=x>\\u{202e}' }).click();
  await page.locator('td button').nth(1).click();
  await expectText(/Difference at revision/, 'difference');
  assert.deepEqual(await page.locator('del, ins').allTextContents(), ['-b: 2', '+b: <script>alert(1)</script>']);
  assert.equal(await page.locator('main img, main script').count(), 0);
  await openView('Overview');
  await expectText(/operator|permission denied/);
  assert.equal(await page.locator('figure').count(), 0);
});

test('a wrong password is named', async t => {
  const { expectText } = await openConsole(t, 'app', 'wrong');
  await expectText(/authentication failed/, 'login');
});

test('each view ages, and the page warns while its member hangs', async t => {
  const { page, openView, expectText } = await openConsole(t, 'root');
  await expectText(/Loaded \d+ s ago.*Members/);
  for (const name of ['Clients', 'Leases', 'Watchers', 'Keys', 'Locks']) {
    await openView(name);
    await expectText(/Loaded \d+ s ago/);
  }
  const warning = page.getByText('The member does not answer');
  process.kill(Number(MEMBER_PID), 'SIGSTOP');
  try {
    await warning.waitFor();
    await expectText(/Loaded ([2-9]|\d\d+) s ago.*holder/);
  } finally {
    process.kill(Number(MEMBER_PID), 'SIGCONT');
  }
  await warning.waitFor({ state: 'hidden' });
});

/** @type {(method: string, request: object, token?: string) => Promise<Response>} */
const callMember = (method, request, token = '') => fetch(`${ENDPOINT}/v3/${method}`, { method: 'POST', body: JSON.stringify(request), headers: { Authorization: token } });

test('Show loads the value again', async t => {
  const { token } = await (await callMember('auth/authenticate', { name: 'root', password: PASSWORD })).json();
  /** @type {(value: string) => Promise<void>} */
  const putValue = async value => assert.ok((await callMember('kv/put', { key: btoa('/app/shown'), value: btoa(value) }, token)).ok);
  await putValue('first value');
  const { page, openView, expectText } = await openConsole(t, 'root');
  await openView('Keys', '/app/shown');
  await page.getByRole('button', { name: 'Show the history of exactly this key' }).click();
  await expectText(/first value/);
  await putValue('second value');
  await page.getByRole('button', { name: 'Show', exact: true }).last().click();
  await expectText(/The value of revision \d+, with no lease.*second value/);
});

test('the page recovers from a failed start, and explains a new login', async t => {
  const { page, openView, expectText } = await openConsole(t, 'root');
  await expectText(/Members/);
  await page.route('**/tailrace/session', route => route.fulfill({ status: 401, json: { error: 'failed', message: 'invalid auth token' } }), { times: 1 });
  await page.getByRole('link', { name: 'Locks' }).click();
  await expectText(/The login has expired/);
  await page.route('**/tailrace/session', route => route.fulfill({ status: 503, body: 'unavailable' }), { times: 1 });
  await page.reload();
  await page.getByLabel('User').fill('root');
  await page.getByLabel('Password').fill(PASSWORD);
  await page.keyboard.press('Enter');
  await openView('Leases');
});

test('a chart has a gap where it has no samples', async t => {
  const { page } = await openConsole(t, 'root');
  const lineCount = await page.evaluate(async path => {
    const { createChart } = await import(path);
    return createChart('', [0, 4000, 49_000, 53_000].map(time => ({ time })), String, { Series: () => 1 }).querySelectorAll('polyline').length;
  }, '/ui/chart.js');
  assert.equal(lineCount, 2);
});

test('Back returns from a key to its list, and a new login keeps the key', async t => {
  const { page, openView, expectText } = await openConsole(t, 'root');
  await openView('Locks');
  await openView('Keys', '/app/many/000');
  await page.getByRole('button', { name: 'Show the history of exactly this key' }).click();
  await expectText(/Back to the list/);
  await page.goBack();
  await expectText(/1 keys/);
  assert.equal(new URL(page.url()).hash, '#Keys');
  await page.goForward();
  await expectText(/Back to the list.*\/app\/many\/000.*The value of revision/);
  await page.route('**/kv/range', route => route.fulfill({ status: 401, json: { error: 'failed', message: 'invalid auth token' } }), { times: 1 });
  await page.getByRole('button', { name: 'Show', exact: true }).last().click();
  await expectText(/The login has expired/);
  await page.getByLabel('User').fill('root');
  await page.getByLabel('Password').fill(PASSWORD);
  await page.keyboard.press('Enter');
  await expectText(/Back to the list.*\/app\/many\/000.*The value of revision/);
  await page.getByRole('button', { name: 'Back to the list' }).click();
  await expectText(/1 keys/);
});

test('no two keys have one name', () => {
  const keys = ['\xff', '\\xff', '\\x5cxff', '\\\xff', '\\\\xff', '\x01', '\\u{1}'];
  assert.equal(new Set(keys.map(key => formatKey(btoa(key)))).size, keys.length);
});

test('a difference rebuilds both values', () => {
  let state = 1;
  /** @type {(bound: number) => number} */
  const drawInteger = bound => (state = state * 48_271 % 2_147_483_647) % bound;
  for (const maxLength of [...Array(500).fill(8), 9000, 9000]) {
    const [before, after] = [0, 1].map(() => Array.from({ length: drawInteger(maxLength) }, () => String(drawInteger(3))));
    const lines = compareLines(before, after);
    assert.deepEqual(lines.filter(([mark]) => mark !== '+').map(([, line]) => line), before);
    assert.deepEqual(lines.filter(([mark]) => mark !== '-').map(([, line]) => line), after);
  }
  assert.equal(compareLines([...'xaby'], [...'zabw']).map(([mark]) => mark).join(''), '-+  -+');
});

// console_test.go supplies the cluster and its data. SCREENSHOT_DIRECTORY, if set, gets a picture of each view.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { chromium } from 'playwright-core';
import { compareLines } from '../../../internal/api/console/static/difference.js';

const { ENDPOINT = '', PASSWORD = '', CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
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

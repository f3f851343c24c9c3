// The key browser.
import { buildPrefixRange, encodeText, fetchMessage, fetchMessages, pageSize } from './api.js';
import { compareLines } from './difference.js';
import { createAgeNote, createCode, createElement, createNote, createPager, createPrefixField, createQuery, createSelect, createTable, showContent } from './dom.js';
import { decodeBytes, escapeText, formatDate, formatKey, formatLeaseID, formatNumber, formatSize } from './format.js';

const contextLineCount = 3, maxLineCount = 2000;

/**
 * @param {Base64} key
 * @param {bigint} revision
 * @returns {Promise<string[]>} no line if the key is absent
 */
async function fetchLines(key, revision) {
  const { kvs = [] } = await fetchMessage('kv/range', { key, revision: String(revision) });
  return kvs.flatMap(stored => decodeBytes(stored.value).split('\n'));
}

/** @param {[string, string][]} lines as compareLines returns them, or without marks */
function createLineBlock(lines) {
  const block = createElement('pre', {}, ...lines.slice(0, maxLineCount).map(([mark, line]) =>
    createElement(mark === '+' ? 'ins' : mark === '-' ? 'del' : 'span', {}, mark + line.split('\t').map(escapeText).join('\t') || ' ')));
  return lines.length > maxLineCount ? [block, createNote(`${formatNumber(lines.length - maxLineCount)} more lines are not shown.`)] : [block];
}

/** @param {Base64} key */
async function loadValue(key) {
  const { kvs: [stored] = [] } = await fetchMessage('kv/range', { key });
  if (!stored) return [createAgeNote(), createNote('The key is absent.')];
  const lease = stored.lease ? `lease ${formatLeaseID(stored.lease)}` : 'no lease';
  return [createAgeNote(), createNote(`The value of revision ${stored.mod_revision}, with ${lease}`), ...createLineBlock(decodeBytes(stored.value).split('\n').map(line => ['', line]))];
}

/**
 * @param {Base64} key
 * @param {bigint} revision
 */
async function loadDifference(key, revision) {
  const lines = compareLines(...await Promise.all([fetchLines(key, revision - 1n), fetchLines(key, revision)]));
  const isShown = lines.map((_, index) => lines.slice(Math.max(index - contextLineCount, 0), index + contextLineCount + 1).some(([mark]) => mark !== ' '));
  /** @type {[string, string][]} */
  const excerpt = lines.flatMap((line, index) => isShown[index] ? [line] : index === 0 || isShown[index - 1] ? [['', '…']] : []);
  return [createElement('h2', {}, `Difference at revision ${revision}`), ...isShown.includes(true) ? createLineBlock(excerpt) : [createNote('The value is the same.')]];
}

/**
 * @param {Base64} key
 * @param {number} seconds
 */
async function loadHistory(key, seconds) {
  const sinceDate = Number((await fetchMessage('tailrace/session')).store_date) - seconds * 1000;
  const difference = createElement('div', {});
  /** @type {(revision: Integer) => Promise<void>} */
  const showDifference = async revision => {
    await showContent(difference, loadDifference(key, BigInt(revision)));
    difference.scrollIntoView({ block: 'nearest' });
  };
  return [createPager(async pageToken => {
    const parts = await fetchMessages('tailrace/changes', { key, since_date: sinceDate, limit: pageSize, page_token: pageToken });
    const rows = parts.flatMap(part => part.changes ?? []).map(change => [
      createElement('button', { className: 'link', onclick: () => showDifference(change.revision) }, change.revision), formatDate(change.date),
      change.is_deletion ? 'delete' : `put of ${formatSize(change.value_bytes)}`, change.command ?? '', escapeText(change.user), change.address ?? '',
    ]);
    const omissions = parts.filter(part => part.omitted_revision).slice(0, 1).map(part =>
      createNote(`This member lacks the changes through revision ${part.omitted_revision}. "tailrace history" replays them from the bucket.`));
    return { content: [...omissions, createTable(['Revision', 'Time', 'Change', 'Command', 'User', 'Address'], rows)], nextPageToken: parts.at(-1)?.next_page_token };
  }), difference];
}

/** @param {Base64} key */
function createKeyDetail(key) {
  const value = createElement('div', {});
  const periods = createSelect({ 'The last hour': 3600, 'The last minute': 60, 'The last 10 minutes': 600, 'The last day': 86_400 });
  return [createElement('h2', {}, createCode(formatKey(key))), value, createQuery('Changes of', periods, seconds => {
    showContent(value, loadValue(key));
    return loadHistory(key, Number(seconds));
  })];
}

/**
 * The state of a history entry selects the function that shows it again. Browsers store that state, so it holds no key.
 * @type {Map<unknown, () => Node>}
 */
const restorers = new Map();

/** @param {() => Node} restoreView */
function createHistoryState(restoreView) {
  const state = Math.random();
  restorers.set(state, restoreView);
  return state;
}

/**
 * @param {string} prefix
 * @param {() => Node} getView returns the view that contains the list
 */
function createKeyList(prefix, getView) {
  const range = buildPrefixRange(prefix), container = createElement('div', {});
  /** @type {(key: Base64) => void} */
  const showKey = key => {
    const restoreKey = () => {
      container.replaceChildren(createElement('button', { className: 'link', onclick: () => history.back() }, '← Back to the list'), ...createKeyDetail(key));
      return getView();
    };
    history.replaceState(createHistoryState(() => { container.replaceChildren(...list); return getView(); }), '');
    history.pushState(createHistoryState(restoreKey), '');
    restoreKey();
  };
  /** @type {(key: Base64, label: Node | string) => Node} */
  const createKeyLink = (key, label) => createElement('button', { className: 'link', onclick: () => showKey(key) }, label);
  const pager = createPager(async firstKey => {
    const { kvs = [], more, count } = await fetchMessage('kv/range', { ...range, key: firstKey || range.key, keys_only: true, limit: pageSize });
    const rows = kvs.map(stored => [createKeyLink(stored.key, createCode(formatKey(stored.key))), formatLeaseID(stored.lease), stored.version, stored.mod_revision]);
    return {
      content: [createNote(`${formatNumber(count)} keys${firstKey ? ' from this page on' : ''}`), createTable(['Key', 'Lease', '#Version', '#Last revision'], rows)],
      nextPageToken: more ? btoa(`${atob(kvs[kvs.length - 1].key)}\0`) : '',
    };
  });
  // A deleted key is in no list, and an operator may lack the permission to list.
  const list = prefix ? [createKeyLink(range.key, 'Show the history of exactly this key'), pager] : [pager];
  container.append(...list);
  return container;
}

export function createKeyView() {
  /** @type {Node} */
  const view = restorers.get(history.state)?.() ?? createQuery('Prefix', createPrefixField(), async prefix => {
    restorers.clear(); // They would show the list that this one replaces.
    return [createKeyList(encodeText(prefix), () => view)];
  });
  return view;
}

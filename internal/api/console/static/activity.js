// The views of what clients do: their load, locks, leases and watches.
import { buildPrefixRange, encodeText, fetchMessage, pageSize } from './api.js';
import { createAgeNote, createAlert, createCode, createElement, createNote, createPager, createPrefixField, createQuery, createSelect, createTable } from './dom.js';
import { escapeText, formatDate, formatDuration, formatKey, formatLeaseID, formatNumber, formatSize } from './format.js';

const usageRowCount = 20, waiterCount = 5;

/** @param {Coverage} [coverage] */
function describeMissingMembers(coverage) {
  return (coverage?.missing ?? []).map(member => createAlert(`This omits ${escapeText(member.name)}: ${member.error}`));
}

/**
 * Returns the largest part that row has of any rate of total.
 * @param {UsageRow} row
 * @param {UsageRow} total
 */
function computeShare(row, total) {
  return Math.max(.../** @type {const} */ (['calls', 'bytes', 'events']).map(rate => (row[rate] ?? 0) / (total[rate] || 1)));
}

export function createClientView() {
  return createQuery('Rates a second', createSelect({ 'Now': 0, 'Peaks of the last 10 minutes': 600, 'Peaks of the last hour': 3600 }), async seconds => {
    const { total = {}, users, hosts, prefixes, coverage } = await fetchMessage('tailrace/usage', { all_members: true, window_seconds: Number(seconds) });
    const tables = Object.entries({ User: users, Host: hosts, Prefix: prefixes }).flatMap(([title, rows = []]) => [
      createElement('h2', {}, `By ${title.toLowerCase()}`),
      createTable([title, '#Calls', '#Writes', '#Reads', '#Events', '#Throttled', '#Refused', '#Bytes', seconds === '0' ? '' : 'Peak'],
        rows.toSorted((left, right) => computeShare(right, total) - computeShare(left, total)).slice(0, usageRowCount).map(row => [
          createCode(formatKey(row.name)), ...[row.calls, row.writes, row.reads, row.events, row.throttled, row.refused].map(rate => formatNumber(rate)),
          formatSize(row.bytes), formatDate(row.peak_date),
        ])),
    ]);
    return [createAgeNote(), ...describeMissingMembers(coverage), ...tables];
  });
}

export function createLockView() {
  return createQuery('Prefix', createPrefixField(), async prefix => [createPager(async pageToken => {
    const page = await fetchMessage('tailrace/locks', { prefix: btoa(encodeText(prefix)), limit: pageSize, waiter_limit: waiterCount, page_token: pageToken });
    /** @type {(candidate: Candidate) => string[]} */
    const describeCandidate = ({ user, address = '', date, lease }) => [
      escapeText(user), address, formatLeaseID(lease?.id), date ? formatDuration((Number(page.store_date) - Number(date)) / 1000) : '',
      lease ? formatDuration(lease.remaining_ttl) : 'no lease',
    ];
    const rows = (page.locks ?? []).flatMap(({ name, holder, waiters = [], waiter_count: count }) => [
      [createCode(formatKey(name)), 'holder', ...describeCandidate(holder)],
      ...waiters.map((waiter, index) => ['', `waiter ${index + 1} of ${formatNumber(count)}`, ...describeCandidate(waiter)]),
    ]);
    return { content: [createTable(['Lock', 'Role', 'User', 'Address', 'Lease', '#Age', '#TTL left, at least'], rows)], nextPageToken: page.next_page_token };
  })]);
}

export function createLeaseView() {
  return createPager(async pageToken => {
    const page = await fetchMessage('tailrace/leases', { limit: pageSize, page_token: pageToken });
    const rows = (page.leases ?? []).map(lease => [
      createCode(formatLeaseID(lease.id)), formatDuration(lease.granted_ttl), formatDuration(lease.remaining_ttl),
      createCode([...(lease.keys ?? []).map(formatKey), ...lease.has_more_keys ? ['…'] : []].join('\n')),
    ]);
    return { content: [createNote(`${formatNumber(page.total_count)} leases`), createTable(['Lease', '#TTL', '#Left, at least', 'Keys'], rows)], nextPageToken: page.next_page_token };
  });
}

/**
 * @param {Base64} key
 * @param {Base64} [end]
 */
function describeRange(key, end) {
  if (!end) return 'this key';
  if (end === buildPrefixRange(atob(key)).range_end) return 'this prefix';
  return atob(end) === '\0' ? 'all keys from this one' : createCode(`up to ${formatKey(end)}`);
}

export function createWatcherView() {
  return createQuery('Prefix', createPrefixField(), async prefix => [createPager(async pageToken => {
    const page = await fetchMessage('tailrace/watchers', { ...buildPrefixRange(encodeText(prefix)), all_members: true, limit: pageSize, page_token: pageToken });
    const rows = (page.groups ?? []).map(({ key = '', range_end: end, user, host = '', count }) =>
      [createCode(formatKey(key)), describeRange(key, end), escapeText(user), host, formatNumber(count)]);
    return {
      content: [...describeMissingMembers(page.coverage), createNote(`${formatNumber(page.total_count)} watches`), createTable(['Key', 'Range', 'User', 'Host', '#Watches'], rows)],
      nextPageToken: page.next_page_token,
    };
  })]);
}

import { fetchMessage } from './api.js';
import { chartMinutes, createChart } from './chart.js';
import { createAgeNote, createAlert, createElement, createNote, createTable, showContent } from './dom.js';
import { escapeText, formatDuration, formatNumber, formatSize } from './format.js';

// Members report every 5 s under load.
const refreshMilliseconds = 4000;

/** @type {{time: number, latencies: number[], load: UsageRow, requests: ClusterStatus['requests'], dollars: number}[]} */
let samples = [];

/** @param {MemberStatus} member */
function isRunning(member) {
  return !['stopped', 'silent', 'unreachable'].includes(member.state);
}

/** @param {ClusterStatus} status */
function listProblems({ stops = [], log, space, pending_upgrade: upgrade }) {
  return [
    ...[...stops, ...log.gaps ?? []].map(problem => `${problem.key} ${problem.description}`),
    ...(space?.alarms ?? []).map(alarm => `${alarm.type}: ${alarm.cause}`),
    ...upgrade ? [`The upgrade is unfinished: the feature version is ${upgrade.feature_version}, and can be ${upgrade.max_feature_version}.`] : [],
  ];
}

/** @param {MemberStatus} member */
function describeProgress({ download, slow_reason: slowReason = '' }) {
  if (!download) return slowReason;
  const timeLeft = download.remaining_seconds ? `, ${formatDuration(download.remaining_seconds)} left` : '';
  return `Downloaded ${formatSize(download.local_bytes)} of ${formatSize(download.total_bytes)}${timeLeft}`;
}

/** @param {ClusterStatus} status */
function createMemberTable({ members, missing_links: missingLinks = [] }) {
  const rows = members.toSorted((left, right) => left.zone.localeCompare(right.zone) || left.name.localeCompare(right.name)).map(member => {
    const { log_is_follower: isFollower, client_connections: connectionCount, watchers: watchCount } = member.statistics ?? {};
    const missing = missingLinks.filter(link => link.from === member.name).map(link => escapeText(link.to));
    const links = missing.length > 0 ? createElement('span', { className: 'bad' }, `not to ${missing.join(', ')}`) : 'none missing';
    const latency = member.call_latency_seconds ? `${formatNumber(member.call_latency_seconds * 1000)} ms` : '';
    const lag = member.applied_position ? formatNumber(member.lag) : ''; // A member has no position before it opens its database.
    const activity = [isFollower ? 'follower' : 'core', links, latency, formatNumber(connectionCount), formatNumber(watchCount)];
    return [
      escapeText(member.zone), escapeText(member.name), createElement('span', { className: member.state === 'serving' ? 'good' : 'bad' }, member.state),
      ...isRunning(member) ? activity : activity.map(() => ''), lag, member.version, describeProgress(member),
    ];
  });
  return createTable(['Zone', 'Member', 'State', 'Role', 'Links', '#Latency', '#Connections', '#Watches', '#Lag', 'Version', 'Notes'], rows);
}

function createCharts() {
  return createElement('div', { className: 'charts' },
    createChart('Mean latency of calls', samples, seconds => `${formatNumber(seconds * 1000)} ms`, {
      'Median member': ({ latencies }) => latencies[latencies.length >> 1] ?? 0, Slowest: ({ latencies }) => latencies.at(-1) ?? 0,
    }),
    createChart('Load a second', samples, formatNumber, {
      Reads: ({ load }) => load.reads ?? 0, Writes: ({ load }) => load.writes ?? 0, Events: ({ load }) => load.events ?? 0,
    }),
    createChart('Store requests a second', samples, formatNumber, {
      GET: ({ requests }) => requests.gets_per_second, PUT: ({ requests }) => requests.puts_per_second,
    }),
    createChart('Monthly bill at this rate', samples, dollars => `$${formatNumber(dollars)}`, { Total: ({ dollars }) => dollars }));
}

async function loadOverview() {
  const [{ status }, usage] = await Promise.all([fetchMessage('tailrace/status'), fetchMessage('tailrace/usage', { all_members: true })]);
  const time = performance.now();
  const latencies = status.members.filter(isRunning).map(member => member.call_latency_seconds).filter(Boolean).sort((left, right) => left - right);
  samples = samples.filter(sample => time - sample.time < chartMinutes * 60_000);
  samples.push({ time, latencies, load: usage.total ?? {}, requests: status.requests, dollars: status.dollars_per_month });
  const quota = status.space ? `, using ${formatSize(status.space.used_bytes)} of its quota of ${formatSize(status.space.quota_bytes)}` : '';
  return [
    createAgeNote(), createNote(`Cluster ${status.cluster_id}${quota}. The charts begin when this page is opened.`), ...listProblems(status).map(createAlert),
    createCharts(), createElement('h2', {}, 'Members'), createMemberTable(status),
  ];
}

export function createOverview() {
  const container = createElement('div', {});
  const refresh = async () => {
    // A hidden page causes no requests to the store.
    if (!document.hidden) await showContent(container, loadOverview());
    setTimeout(() => container.isConnected && refresh(), refreshMilliseconds);
  };
  refresh();
  return container;
}

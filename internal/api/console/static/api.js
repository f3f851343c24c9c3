// The calls of the JSON gateway. Keys are strings with one character for each byte.

export const pageSize = 100;
const timeoutMilliseconds = 30_000, probeTimeoutMilliseconds = 3000;

// It is only in memory, so neither a URL nor the browser's storage ever has it.
let token = '';

/** The member needs a login, or a new one. */
export class LoginError extends Error {}

/**
 * Returns the messages of a call: one, unless it is a stream.
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method][]>}
 */
export async function fetchMessages(method, request) {
  const response = await fetch(`../v3/${method}`, {
    method: 'POST', body: JSON.stringify(request), headers: token ? { Authorization: token } : {}, signal: AbortSignal.timeout(timeoutMilliseconds),
  });
  const text = await response.text();
  if (!text.startsWith('{')) throw new Error(`status ${response.status}: ${text}`);
  return text.trim().split('\n').map(line => {
    const message = JSON.parse(line);
    if (!message.error) return message.result ?? message;
    const cause = message.message ?? message.error.message;
    throw /invalid auth token|user name is empty/.test(cause) ? new LoginError(cause) : new Error(cause);
  });
}

/**
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} [request]
 * @returns {Promise<Responses[Method]>}
 */
export async function fetchMessage(method, request = {}) {
  return (await fetchMessages(method, request))[0];
}

/** Reports whether the member answers a request that needs neither a login nor the store. */
export function probeMember() {
  return fetch('../version', { cache: 'no-store', signal: AbortSignal.timeout(probeTimeoutMilliseconds) }).then(response => response.ok, () => false);
}

/** Reports whether the visitor has logged in. */
export function hasToken() {
  return token !== '';
}

/**
 * @param {string} name
 * @param {string} password
 */
export async function logIn(name, password) {
  token = '';
  ({ token } = await fetchMessage('auth/authenticate', { name, password }));
}

/**
 * Returns the UTF-8 bytes of text.
 * @param {string} text
 */
export function encodeText(text) {
  return Array.from(new TextEncoder().encode(text), byte => String.fromCharCode(byte)).join('');
}

/**
 * Returns the fields of a request for all keys that start with prefix.
 * @param {string} prefix
 */
export function buildPrefixRange(prefix) {
  const stem = prefix.replace(/\xff+$/, '');
  const end = stem ? stem.slice(0, -1) + String.fromCharCode(stem.charCodeAt(stem.length - 1) + 1) : '\0';
  return { key: btoa(prefix || '\0'), range_end: btoa(end) };
}

const numberFormat = new Intl.NumberFormat('en-US', { maximumFractionDigits: 0 });
const fractionFormat = new Intl.NumberFormat('en-US', { maximumFractionDigits: 1 });

/** @param {number | Integer} [value] */
export function formatNumber(value = 0) {
  return (Number(value) < 10 ? fractionFormat : numberFormat).format(Number(value));
}

/** @param {number | Integer} [byteCount] */
export function formatSize(byteCount = 0) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(Number(byteCount), 1)) / 10), 4);
  return `${formatNumber(Number(byteCount) / 1024 ** exponent)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

/** @param {number | Integer} [duration] in seconds */
export function formatDuration(duration = 0) {
  const seconds = Math.max(Number(duration), 0);
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

/** @param {Integer} [milliseconds] */
export function formatDate(milliseconds) {
  return milliseconds ? `${new Date(Number(milliseconds)).toISOString().slice(0, 19).replace('T', ' ')} UTC` : '';
}

/** @param {Integer} [id] */
export function formatLeaseID(id) {
  return id ? BigInt.asUintN(64, BigInt(id)).toString(16) : '';
}

/**
 * Escapes the characters that are invisible or reorder text, so that no name can pass for another.
 * @param {string} [text]
 */
export function escapeText(text = '') {
  return text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, character => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/**
 * Returns UTF-8 as it is, and otherwise escapes each byte outside ASCII. It also escapes a backslash that would pass for the start of an escape.
 * @param {Base64} [encoded]
 */
export function decodeBytes(encoded = '') {
  const bytes = atob(encoded).replace(/\\(?=x[\da-f]{2}|u\{)/g, '\\x5c');
  try {
    return new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(Uint8Array.from(bytes, byte => byte.charCodeAt(0)));
  } catch {
    return bytes.replace(/[^ -~\n]/g, byte => `\\x${byte.charCodeAt(0).toString(16).padStart(2, '0')}`);
  }
}

/** @param {Base64} [encoded] */
export function formatKey(encoded) {
  return escapeText(decodeBytes(encoded));
}

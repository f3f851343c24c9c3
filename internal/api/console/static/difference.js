// Beyond this many pairs of lines, the changed part is shown as replaced whole.
const maxPairCount = 4_000_000;

/**
 * Returns each line with '-' if only before has it, '+' if only after has it, and otherwise ' '.
 * @param {string[]} before
 * @param {string[]} after
 * @returns {[string, string][]}
 */
export function compareLines(before, after) {
  const shorterCount = Math.min(before.length, after.length);
  let prefixCount = 0, suffixCount = 0;
  while (prefixCount < shorterCount && before[prefixCount] === after[prefixCount]) prefixCount++;
  while (prefixCount + suffixCount < shorterCount && before.at(-1 - suffixCount) === after.at(-1 - suffixCount)) suffixCount++;
  const [removed, added] = [before, after].map(lines => lines.slice(prefixCount, lines.length - suffixCount));
  /** @type {(mark: string, lines: string[]) => [string, string][]} */
  const markLines = (mark, lines) => lines.map(line => [mark, line]);
  const changed = removed.length * added.length > maxPairCount ? [...markLines('-', removed), ...markLines('+', added)] : alignLines(removed, added);
  return [...markLines(' ', before.slice(0, prefixCount)), ...changed, ...markLines(' ', before.slice(before.length - suffixCount))];
}

/**
 * Keeps a longest common subsequence.
 * @param {string[]} before
 * @param {string[]} after
 */
function alignLines(before, after) {
  // lengths[row * stride + column] is that of the subsequence of before from row, and after from column.
  const stride = after.length + 1, lengths = new Uint16Array((before.length + 1) * stride);
  for (let row = before.length - 1; row >= 0; row--) {
    for (let column = after.length - 1; column >= 0; column--) {
      const index = row * stride + column;
      lengths[index] = before[row] === after[column] ? lengths[index + stride + 1] + 1 : Math.max(lengths[index + stride], lengths[index + 1]);
    }
  }
  /** @type {[string, string][]} */
  const lines = [];
  for (let row = 0, column = 0; row < before.length || column < after.length;) {
    if (before[row] === after[column]) {
      lines.push([' ', before[row++]]);
      column++;
    } else if (column === after.length || row < before.length && lengths[(row + 1) * stride + column] >= lengths[row * stride + column + 1]) {
      lines.push(['-', before[row++]]);
    } else {
      lines.push(['+', after[column++]]);
    }
  }
  return lines;
}

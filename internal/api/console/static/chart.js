import { createElement } from './dom.js';

export const chartMinutes = 10;
// A longer time between two samples shows as a gap.
const maxSampleIntervalMilliseconds = 12_000;
const width = 300, height = 100, top = 16;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Draws samples from zero up, with the newest at the right edge.
 * @template {{time: number}} Sample
 * @param {string} title
 * @param {Sample[]} samples at least one, oldest first
 * @param {(value: number) => string} formatValue
 * @param {Record<string, (sample: Sample) => number>} series
 */
export function createChart(title, samples, formatValue, series) {
  const newest = samples[samples.length - 1];
  const minutes = Math.min(Math.max(Math.ceil((newest.time - samples[0].time) / 60_000), 1), chartMinutes);
  const highest = Math.max(...Object.values(series).flatMap(getValue => samples.map(getValue)));
  const starts = [...samples.keys()].filter(index => index === 0 || samples[index].time - samples[index - 1].time > maxSampleIntervalMilliseconds);
  const segments = starts.map((start, index) => samples.slice(start, starts[index + 1]));
  const lines = Object.values(series).flatMap((getValue, index) => segments.map(segment => {
    const points = segment.map(sample => [width * (1 - (newest.time - sample.time) / 60_000 / minutes), height - (height - top) * getValue(sample) / (highest || 1)]);
    // A repeated point makes a single sample visible.
    return createShape('polyline', { class: `series-${index}`, points: [points[0], ...points].join(' ') });
  }));
  const legend = Object.entries(series).map(([name, getValue], index) =>
    createElement('span', { className: `series-${index}` }, `${name} ${formatValue(getValue(newest))}`));
  return createElement('figure', {}, createElement('figcaption', {}, title), createElement('div', { className: 'legend' }, ...legend),
    createShape('svg', { viewBox: `0 0 ${width + 2} ${height + 14}`, role: 'img', 'aria-label': title },
      ...[top, height].map(y => createShape('line', { x1: 0, x2: width, y1: y, y2: y })),
      createShape('text', { x: 0, y: top - 4 }, formatValue(highest)),
      createShape('text', { x: 0, y: height + 12 }, `${minutes} min ago`),
      createShape('text', { x: width, y: height + 12, 'text-anchor': 'end' }, 'now'),
      ...lines));
}

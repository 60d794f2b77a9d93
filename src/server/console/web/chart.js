import { useState } from "preact/hooks";
import { duration } from "./format.js";
import { html } from "./html.js";

/**
 * A figure and its recent past. Pointing at the past shows the figure of that moment.
 * @param {{title: string, tone: string, points: {at: number, value: number}[],
 *   format: (value: number) => string}} props
 */
export function Chart({ title, tone, points, format }) {
  const [pointer, setPointer] = useState(/** @type {number | null} */ (null));
  const end = points.at(-1)?.at ?? 0;
  const spanMs = Math.max(end - (points[0]?.at ?? 0), 20_000);
  const peak = Math.max(0, ...points.map(({ value }) => value));
  const placed = points.map(({ at, value }) => ({
    value,
    x: 100 - (100 * (end - at)) / spanMs,
    y: 98 - (88 * value) / (peak || 1),
  }));
  const shown = placed.find(({ x }) => x >= (pointer ?? 100)) ?? placed.at(-1);
  const line = placed.map(({ x, y }) => `${x},${y}`).join(" ");
  const onMove = (/** @type {PointerEvent & {currentTarget: Element}} */ { clientX, currentTarget }) => {
    const { left, width } = currentTarget.getBoundingClientRect();
    setPointer((100 * (clientX - left)) / width);
  };
  return html`
    <figure class="card chart ${tone}">
      <figcaption class="muted">${title}</figcaption>
      <strong>${shown ? format(shown.value) : "–"}</strong>
      <svg
        viewBox="0 0 100 100"
        preserveAspectRatio="none"
        onPointerMove=${onMove}
        onPointerLeave=${() => setPointer(null)}
      >
        <polygon points="${placed[0]?.x ?? 100},100 ${line} 100,100" />
        <polyline points=${line} />
        ${
          pointer !== null &&
          shown &&
          html`
            <line x1=${shown.x} x2=${shown.x} y1="0" y2="100" />
          `
        }
      </svg>
      <div class="axis muted">
        <span>last ${duration(spanMs)}</span>
        <span>peak ${format(peak)}</span>
      </div>
    </figure>
  `;
}

// Groups a workflow's records into what happened. docs/formats/workflows.md describes them.
import { duration, jsonText, valueOf } from "./format.js";

/**
 * @typedef {object} Span
 * @property {string} kind
 * @property {string} name
 * @property {string} tone
 * @property {string} note
 * @property {number} began
 * @property {number} [ended] Missing while it goes on.
 * @property {LogRecord[]} records
 */

/**
 * Any field may have any type.
 * @param {unknown} field
 */
const text = (field) => (typeof field === "string" ? field : jsonText(field ?? undefined)).slice(0, 300);

/** @param {Record<string, unknown>} content */
function outcomeOf({ error, value, classes }) {
  if (error === undefined) return { tone: "green", note: text(jsonText(value ?? null)) };
  return { tone: Array.isArray(classes) && classes[0] === "Cancelled" ? "gray" : "red", note: text(error) };
}

class Grouping {
  /** @type {Span[]} */ spans = [];
  /** @type {Map<string, Span>} By the IDs of steps and of claims. */ #steps = new Map();
  /** @type {Span | undefined} */ #wait;
  /** @type {Span | undefined} */ #failures;

  /** @param {LogRecord} record @param {string} kind @param {Partial<Span>} more */
  #add(record, kind, more) {
    const span = {
      kind,
      name: "",
      tone: "gray",
      note: "",
      began: record.time,
      ended: record.time,
      records: [record],
      ...more,
    };
    this.spans.push(span);
    return /** @type {Span} */ (span);
  }

  /** @param {LogRecord} record @param {string} id @param {Partial<Span>} change */
  #changeStep(record, id, change) {
    const [, undo, name] = /^(?:step\/)?(\$undo )?(.*)/s.exec(id) ?? [];
    const span =
      this.#steps.get(id) ?? this.#add(record, undo ? "Undo" : "Step", { name, tone: "blue", records: [] });
    this.#steps.set(id, Object.assign(span, change));
    span.records.push(record);
    return span;
  }

  /** @param {LogRecord} record @param {Record<string, unknown>} content */
  takeSent(record, content) {
    if (record.id === "workflow/start")
      this.#add(record, "Child started", { name: record.tag, tone: "blue" });
    if (record.id.startsWith("signal/"))
      this.#add(record, "Signal sent", { name: text(content.event), tone: "teal", note: `to ${record.tag}` });
  }

  /** @param {LogRecord} record @param {Record<string, unknown>} content */
  takeOwn(record, content) {
    const id = record.id.replace(/^\d+\//, "");
    const [, kind, name] = /^((?:workflow\/)?[^/]*)\/?(.*)/s.exec(id) ?? [];
    if (this.#wait && /^(workflow\/|signal$|result$)/.test(kind)) this.#wait.ended ??= record.time;
    switch (kind) {
      case "input":
      case "checkpoint":
        this.#steps.clear();
        return this.#add(record, kind === "input" ? "Started" : "Checkpoint", {
          note: outcomeOf(content).note,
        });
      case "call": {
        const step = text(content.step);
        if (step.startsWith("step/"))
          this.#steps.set(`called/${name}`, this.#changeStep(record, step, { ended: undefined }));
        return;
      }
      case "called":
        return (
          this.#steps.has(id) &&
          this.#changeStep(
            record,
            id,
            this.#steps.get(id)?.ended ? {} : { tone: "amber", note: text(content.error) },
          )
        );
      case "step":
        this.#failures = undefined;
        return this.#changeStep(record, id, { ended: record.time, ...outcomeOf(content) });
      case "sleep": {
        const ms = typeof content.ms === "number" ? content.ms : 0;
        const ended = record.time + ms < Date.now() ? record.time + ms : undefined;
        return this.#add(record, "Sleep", { name, tone: "violet", note: `for ${duration(ms)}`, ended });
      }
      case "signal":
        return this.#add(record, "Signal", {
          ...outcomeOf(content),
          name: text(content.event),
          tone: "teal",
        });
      case "workflow/suspend":
        if (Array.isArray(content.events) && content.events.length > 0)
          this.#wait = this.#add(record, "Wait", {
            name: content.events.slice(0, 8).map(text).join(", "),
            tone: "violet",
            ended: undefined,
          });
        return;
      case "workflow/failure":
        this.#failures ??= this.#add(record, "Failed runs", { tone: "amber", records: [] });
        this.#failures.records.push(record);
        return Object.assign(this.#failures, { ended: record.time, note: text(content.error) });
      case "workflow/child":
        return this.#add(record, "Child ended", { name: record.also[0] ?? "", ...outcomeOf(content) });
      case "restart":
        return this.#add(record, "Restart of", {
          name: text(content.of),
          note: `from the step ${text(content.from_step)}`,
        });
      case "workflow/retry":
        return this.#add(record, "Retry requested", {});
      case "workflow/cancel":
        if (record.id === "workflow/cancel/steps") return this.#add(record, "Steps stopped", {});
        return this.#add(record, "Cancel requested", { note: text(content.reason) });
      case "workflow/closed":
        return this.#add(record, "Signals closed", {});
      case "workflow/gave_up":
        return this.#add(record, "Function given up", { tone: "amber", note: text(content.error) });
      case "result":
        return this.#add(record, "Ended", outcomeOf(content));
    }
  }
}

/** @param {string} id @param {LogRecord[]} records Oldest first. */
export function spansOf(id, records) {
  const grouping = new Grouping();
  for (const record of records)
    grouping[record.tag === id ? "takeOwn" : "takeSent"](record, Object(valueOf(record)));
  const end = records.find((record) => record.tag === id && record.id === "result")?.time;
  if (end === undefined) return grouping.spans;
  return grouping.spans.map((span) => ({
    ...span,
    ended: Math.max(span.began, Math.min(span.ended ?? end, end)),
  }));
}

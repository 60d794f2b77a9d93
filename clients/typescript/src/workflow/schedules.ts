// Schedules, which start a workflow at each time of a cron expression. The engines do the work.
import type { Client } from "../client.js";
import { checkOptions, checkedOptions, NONE } from "../options.js";
import { drawId } from "../request.js";
import type { ApiOptions } from "../values.js";
import { spelledLabels } from "./starting.js";
import { withCurrent } from "./successors.js";
import { type Content, encode } from "./values.js";

export interface ScheduleOptions {
  timeZone?: string;
  labels?: Record<string, string>;
  fairKey?: string;
  /** After an outage it starts all that it has missed, or only those of so long ago. */
  catchUpMs?: number;
}

export interface Schedule extends ScheduleOptions {
  prefix: string;
  cron: string;
  timeZone: string;
  input: unknown;
  labels: Record<string, string>;
  paused: boolean;
  /** In Unix milliseconds. Undefined while it is paused. */
  next?: number;
  /** The last time for which it has started a workflow. */
  last?: number;
}

/** Adds or changes the schedule with this prefix. Each workflow's ID is the prefix and its time in UTC. */
export async function schedule(
  client: Client,
  prefix: string,
  cron: string,
  input: unknown = null,
  options: ScheduleOptions = {},
): Promise<Schedule> {
  const {
    timeZone,
    labels = {},
    fairKey,
    catchUpMs,
  } = checkedOptions(options, { timeZone: true, labels: true, fairKey: true, catchUpMs: true });
  const parameters = {
    prefix,
    cron,
    time_zone: timeZone,
    label: spelledLabels(labels),
    fair_key: fairKey,
    catch_up: catchUpMs && catchUpMs / 1000,
  };
  return scheduleOf(
    await call(client, "PUT", "", { parameters, body: encode(input as Content), id: drawId() }),
  );
}

/** Those whose prefix begins with this, in order. */
export async function* schedules(client: Client, prefix = "", none?: never): AsyncGenerator<Schedule> {
  checkOptions(none, NONE);
  let cursor: string | undefined;
  do {
    const page = await call(client, "GET", "", { parameters: { prefix: prefix || undefined, cursor } });
    yield* (page.schedules as Content[]).map(scheduleOf);
    cursor = (page.cursor as string | null) ?? undefined;
  } while (cursor !== undefined);
}

export async function pauseSchedule(client: Client, prefix: string, none?: never): Promise<void> {
  checkOptions(none, NONE);
  await call(client, "POST", "/pause", { parameters: { prefix }, id: drawId() });
}

/** It skips the times of its pause. */
export async function resumeSchedule(client: Client, prefix: string, none?: never): Promise<void> {
  checkOptions(none, NONE);
  await call(client, "POST", "/resume", { parameters: { prefix }, id: drawId() });
}

/** The workflows that it has started go on. */
export async function unschedule(client: Client, prefix: string, none?: never): Promise<void> {
  checkOptions(none, NONE);
  await call(client, "DELETE", "", { parameters: { prefix }, id: drawId() });
}

function call(client: Client, method: string, action: string, options: ApiOptions): Promise<Content> {
  return withCurrent(client, (it) => it.api(method, `/v1/schedules${action}`, options) as Promise<Content>);
}

function scheduleOf({
  input,
  time_zone: timeZone,
  fair_key: fairKey,
  catch_up: catchUp,
  ...rest
}: Content): Schedule {
  const fields = { ...rest, timeZone, fairKey, catchUpMs: catchUp && Number(catchUp) * 1000 };
  return { ...Object.fromEntries(Object.entries(fields).filter(([, it]) => it !== null)), input } as Schedule;
}

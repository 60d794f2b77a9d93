// A run that no dispatcher has called has no timeout. So it shows other runs that its call is still alive.
import { hasCode } from "../errors.js";
import { ALIVE_PREFIX, type Claim, TOMBSTONE_ID } from "./entries.js";
import type { Recorder } from "./recorder.js";
import { timerFields } from "./timer.js";
import { encode } from "./values.js";

const RENEWALS_PER_TIMEOUT = 4;

export function renewDuring(
  call: Promise<unknown>,
  recorder: Recorder,
  claim: Claim,
  isNeeded: () => boolean,
): void {
  const { client, history } = recorder;
  const [{ tag }, ms] = [history, Number(claim.fields.ms)];

  /** The condition keeps it from a workflow that has ended or is gone. */
  async function renew(): Promise<void> {
    if (!isNeeded()) return stop();
    const last = await client.latest(tag);
    if (!last || (last.tag === tag && ["result", TOMBSTONE_ID].includes(last.id))) return;
    const options = { id: history.storedId(ALIVE_PREFIX + last.seq), ifLast: last.seq };
    await client
      .append(tag, encode({ ...timerFields(ms), claim: claim.id }), options)
      .catch((error: unknown) =>
        hasCode(error, "conflict") || hasCode(error, "id_reused") ? renew() : undefined,
      );
  }

  const timer = setInterval(() => void renew().catch(() => undefined), ms / RENEWALS_PER_TIMEOUT).unref();
  const stop = (): void => clearInterval(timer);
  call.then(stop, stop);
}

// Names a reducer, so that an engine gives a caller only the operations that are meant for its own code.
import { createHash } from "node:crypto";

import { drawId } from "./request.js";

const drawn = new WeakMap<object, string>();

/** No other process has it. A function's text wouldn't do, since what that calls may differ. */
export function idInThisProcess(reducer: unknown, upgrade: unknown, initial: string): string {
  return createHash("sha256")
    .update(`${idOf(reducer)} ${idOf(upgrade)} ${initial}`)
    .digest("hex")
    .slice(0, 32);
}

function idOf(code: unknown): string {
  if (typeof code !== "function") return "";
  const id = drawn.get(code) ?? drawId();
  drawn.set(code, id);
  return id;
}

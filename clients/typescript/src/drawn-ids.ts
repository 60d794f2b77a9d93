// The ID of a signal or an operation whose caller has given none.
import { drawId } from "./request.js";

/** No later call can repeat it, and its prefix spares the cluster from remembering it. */
export function drawnId(): string {
  return `$drawn/${drawId()}`;
}

import { useEffect, useRef, useState } from "preact/hooks";
import { ApiError } from "./api.js";

export const LIVE_MS = 2000;

/**
 * Calls `load` with its last result, and again `everyMs` after each answer while the tab shows. A failure
 * leaves the last result in place, and is tried again if it may pass. `reload` calls it at once.
 * @template T @param {(last: NoInfer<T> | undefined) => Promise<T>} load @param {number} [everyMs]
 */
export function useLoad(load, everyMs) {
  const [state, setState] = useState(/** @type {{data?: T, error?: unknown}} */ ({}));
  const [reloads, setReloads] = useState(0);
  const latest = useRef(() => load(undefined));
  latest.current = () => load(state.data);
  useEffect(() => {
    let isCurrent = true;
    void (async () => {
      while (isCurrent) {
        const began = performance.now();
        const outcome = await latest.current().then(
          (data) => ({ data, error: undefined }),
          (error) => ({ error }),
        );
        if (isCurrent) setState((last) => ({ ...last, ...outcome }));
        if (!everyMs && !(outcome.error instanceof ApiError && outcome.error.mayPass)) return;
        // A cluster that answers slowly is asked less often.
        const pauseMs = Math.max(everyMs ?? LIVE_MS, performance.now() - began);
        do await new Promise((resolve) => setTimeout(resolve, pauseMs));
        while (document.hidden && isCurrent);
      }
    })();
    return () => void (isCurrent = false);
  }, [reloads, everyMs]);
  return { ...state, reload: () => setReloads((count) => count + 1) };
}

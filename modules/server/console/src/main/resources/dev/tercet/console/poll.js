/**
 * Fetches and shows, pausing between rounds, until the returned function is called. Rounds never overlap, and an
 * answer that arrives after the stop is dropped. A hidden tab asks nothing, unless `evenHidden`.
 */
export function poll({everyMs, fetch, show = () => {}, fail = () => {}, once = false, evenHidden = false}) {
  let stopped = false;
  async function round() {
    if (stopped) return;
    if (document.hidden && !evenHidden) {
      document.addEventListener('visibilitychange', round, {once: true});
      return;
    }
    try {
      const answer = await fetch();
      if (!stopped) show(answer);
      if (once) return;
    } catch (problem) {
      if (!stopped) fail(problem);
      if (once && problem.code === 'history_gone') return;
    }
    setTimeout(round, everyMs);
  }
  round();
  return () => {
    stopped = true;
  };
}

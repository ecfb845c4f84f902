// How figures are written. Times are UTC, since those who share a link sit in different zones.

export const whole = d3.format(',.0f');
export const brief = value => d3.format(value < 1000 ? '.3~r' : '.3~s')(value);
export const percent = d3.format('.0%');
export const clock = stamp => d3.utcFormat('%H:%M:%S')(stamp);
export const instant = stamp => d3.utcFormat('%Y-%m-%d %H:%M:%S.%L UTC')(stamp);
export const phone = number => `+${number}`;
export const span = seconds => (seconds % 60 ? `${seconds} s` : `${seconds / 60} min`);

export function age(millis) {
  const seconds = Math.max(0, millis) / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${whole(seconds / 3600)} h`;
}

export const cause = ({kind, name, detail}) => `${kind} ${name}: ${detail}`;

export function explain(problem) {
  if (problem.code === 'overloaded') return 'The cluster is too busy to answer just now. No site is lost.';
  return problem.code === 'history_gone'
    ? `This reaches too far back: ${problem.message}. Choose a shorter window, or go live.`
    : `No answer: ${problem.message}.`;
}

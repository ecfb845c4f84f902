// How figures are written. Times are UTC, since those who share a link sit in different zones.

export const whole = d3.format(',.0f');
export const brief = value => d3.format(value < 1000 ? '.3~r' : '.3~s')(value);
export const signed = d3.format('+,.0f');
/** Rounding never turns some into none, or most into all. */
export const percent = share => (share > 0 && share < 0.01 ? '<1%' : share > 0.99 && share < 1 ? '>99%' : d3.format('.0%')(share));
export const clock = stamp => d3.utcFormat('%H:%M:%S')(stamp);
export const instant = stamp => d3.utcFormat('%Y-%m-%d %H:%M:%S.%L UTC')(stamp);
export const dateTime = stamp => d3.utcFormat('%-d %b %Y, %H:%M:%S UTC')(stamp);
export const minute = stamp => d3.utcFormat('%-d %b %Y, %H:%M')(stamp);
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? '' : 's'}`;
export const bytes = value => `${d3.format('.3~s')(value).replace(/([a-zA-Z]?)$/, ' $1')}B`;
export const phone = number => `+${number}`;
export const lastDigits = number => `…${String(number).slice(-4)}`;
export const span = seconds => (seconds % 60 ? `${seconds} s` : seconds % 86_400 ? `${seconds / 60} min` : `${seconds / 86_400} d`);

export function age(millis) {
  const seconds = Math.max(0, millis) / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86_400)} days`;
}

export const STATES = {new: 'New', open: 'In progress', fraud: 'Fraud', benign: 'Benign'};

/** A case that an analyst has opened has no score. */
export const kindOf = ({members, score}) => `${score ? 'Ring' : 'Case'} of ${members.length}`;

export const cause = ({kind, name, detail}) => `${kind} ${name}: ${detail}`;

export function explain(problem) {
  switch (problem.code) {
    case 'overloaded': return 'The cluster is too busy to answer just now. No site is lost.';
    case 'site_unreachable': return 'This needs a site that is out of reach. Operations says which.';
    case 'no_quorum': return 'This needs most of the sites, and this node cannot reach them. Operations says more.';
    case 'history_gone': return 'This reaches further back than the graph remembers. Refresh to see the present. Older rings are in the inbox.';
    case 'forbidden': return 'Your token does not allow this.';
    default: return `No answer: ${problem.message}.`;
  }
}

/** `readAt` is when what stays on the screen was read, if anything was. */
export const notRefreshed = (readAt, problem) => `${readAt ? `Not refreshed since ${dateTime(readAt)}. ` : ''}${explain(problem)}`;

/** An alert's reason is written once, and its members go on calling. */
export const datedReason = ({reason, formed, edges, score}) => {
  if (!score) return `As opened on ${dateTime(formed)}: ${reason}`;
  const [from, to] = [formed, edges.reduce((latest, edge) => Math.max(latest, edge.stamp), formed)].map(dateTime);
  return `As found ${from === to ? `on ${from}` : `between ${from} and ${to}`}: ${reason}`;
};

export const absorbed = ({part_of: partOf}) => `These numbers have turned out to be a part of a larger ring, which is alert ${partOf}. It is judged there.`;

export const earlierVerdict = ({author, state, stamp, members}) =>
  `${author} marked ${whole(members.length)} of these numbers as ${state} on ${minute(stamp)}. The ring has gained members since.`;

/** A first call keeps its minute for a day or two, and then only its day. */
export const began = stamp => (stamp == null ? 'unknown' : d3.utcFormat(stamp % 86_400_000 ? '%-d %b, %H:%M' : '%-d %b')(stamp));

/** For files. */
export const iso = stamp => (stamp ? new Date(stamp).toISOString() : '');

/** For a first call in a file. It is written only as exactly as it is known: to the minute, or to the day. */
export const isoDate = stamp => (stamp ? d3.utcFormat(stamp % 86_400_000 ? '%Y-%m-%dT%H:%MZ' : '%Y-%m-%d')(stamp) : '');

/** The same, for a report. */
export const longDate = stamp => d3.utcFormat(stamp % 86_400_000 ? '%-d %b %Y, %H:%M UTC' : '%-d %b %Y (UTC)')(stamp);

/** Without a clear refusal, a change may have been saved after all. */
export const isInDoubt = ({code}) => ['no_reply', 'in_doubt', 'no_quorum', 'internal', 'corrupt', 'fenced'].includes(code);

export const explainChange = problem => (isInDoubt(problem)
  ? 'There was no confirmation, so this may or may not be saved. Check before you try again.'
  : `Not saved: ${problem.message}.`);

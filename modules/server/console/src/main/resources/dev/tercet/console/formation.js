const MINUTE_MS = 60_000;
const DAY_MS = 86_400_000;
/** A link that began this long before the ring's last is no part of how it formed. */
const LONGEST_MS = 2 * DAY_MS;
const LONGEST_SLOW_MS = 16 * DAY_MS;

/** A case is shown with all its dated links. */
const longestOf = ({score, reason}) => (!score ? Infinity : reason.includes('spread over') ? LONGEST_SLOW_MS : LONGEST_MS);

/** The first call's minute or day, or the stamp if that lies in it. An alert from before edges had dates has only stamps. */
const calledAt = ({stamp, first_seen: first}, hasDates) => (!hasDates || (stamp >= first && stamp < first + (first % DAY_MS ? MINUTE_MS : DAY_MS)) ? stamp : first ?? 0);

/** How an alert's ring came together. An edge's stamp here is the time of its first call, or 0 if the pair was in touch long before. */
export class Formation {
  /** {a, b, stamp, received, firstCall, triangles}, oldest first. `triangles` counts those among the members once this edge is there. */
  edges;
  /** {number, place, joined, ties}, in the order of their first new edge. Places count from 1. */
  members;
  /** The stamps of the first and last new edges. */
  first;
  last;
  /** What its members are called together: a ring or a case. */
  noun;

  constructor(alert) {
    this.noun = alert.score ? 'ring' : 'case';
    const contacts = new Map(alert.members.map(number => [number, new Set()]));
    const joined = new Map();
    let triangles = 0;
    const hasDates = alert.edges.some(edge => edge.first_seen);
    const earliest = d3.max(alert.edges, edge => calledAt(edge, hasDates)) - longestOf(alert);
    const timed = alert.edges.map(edge => ({...edge, received: edge.stamp, stamp: calledAt(edge, hasDates) < earliest ? 0 : calledAt(edge, hasDates)}));
    this.edges = d3.sort(timed, edge => edge.stamp).map(({members: [a, b], stamp, received, first_seen: firstCall}) => {
      triangles += d3.intersection(contacts.get(a), contacts.get(b)).size;
      contacts.get(a).add(b);
      contacts.get(b).add(a);
      [a, b].filter(number => stamp && !joined.has(number)).forEach(number => joined.set(number, stamp));
      return {a, b, stamp, received, firstCall, triangles};
    });
    this.members = d3.sort(alert.members, number => joined.get(number) ?? 0, number => number)
      .map((number, i) => ({number, place: i + 1, joined: joined.get(number) ?? 0, ties: contacts.get(number).size}));
    [this.first = alert.formed, this.last = alert.formed] = d3.extent(this.edges, edge => edge.stamp || undefined);
  }

  /** A moment as text, with no more detail than the link at it is known by: a day, a minute or a second. */
  nameOf(moment, {withDate}) {
    const dated = this.edges.filter(edge => edge.stamp);
    const {stamp, firstCall} = dated.findLast(edge => edge.stamp <= moment) ?? dated[0] ?? {stamp: moment};
    if (stamp !== firstCall) return d3.utcFormat(withDate ? '%-d %b, %H:%M:%S' : '%H:%M:%S')(moment);
    const text = d3.utcFormat(stamp % DAY_MS ? '%-d %b, %H:%M' : '%-d %b')(Math.max(moment, stamp));
    return moment < stamp ? `before ${text}` : text;
  }

  /** The pairs in touch, and the triangles among them, at a stamp. */
  at(stamp) {
    const pairs = d3.bisector(edge => edge.stamp).right(this.edges, stamp);
    return {pairs, triangles: this.edges[pairs - 1]?.triangles ?? 0};
  }
}

/** How an alert's ring came together, worked out from its edges. An edge's stamp is 0 if the pair was in touch long before. */
export class Formation {
  /** {a, b, stamp, triangles}, oldest first. `triangles` counts those among the members once this edge is there. */
  edges;
  /** {number, place, joined, ties}, in the order of their first new edge. Places count from 1. */
  members;
  /** The stamps of the first and last new edges. */
  first;
  last;

  constructor(alert) {
    const contacts = new Map(alert.members.map(number => [number, new Set()]));
    const joined = new Map();
    let triangles = 0;
    this.edges = d3.sort(alert.edges, edge => edge.stamp).map(({members: [a, b], stamp}) => {
      triangles += d3.intersection(contacts.get(a), contacts.get(b)).size;
      contacts.get(a).add(b);
      contacts.get(b).add(a);
      [a, b].filter(number => stamp && !joined.has(number)).forEach(number => joined.set(number, stamp));
      return {a, b, stamp, triangles};
    });
    this.members = d3.sort(alert.members, number => joined.get(number) ?? 0, number => number)
      .map((number, i) => ({number, place: i + 1, joined: joined.get(number) ?? 0, ties: contacts.get(number).size}));
    [this.first = alert.formed, this.last = alert.formed] = d3.extent(this.edges, edge => edge.stamp || undefined);
  }

  /** The pairs in touch, and the triangles among them, at a stamp. */
  at(stamp) {
    const pairs = d3.bisector(edge => edge.stamp).right(this.edges, stamp);
    return {pairs, triangles: this.edges[pairs - 1]?.triangles ?? 0};
  }
}

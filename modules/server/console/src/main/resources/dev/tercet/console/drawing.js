// Drawings of triangles, each given as its three members.

import {linkToNumber} from './view.js';
import {lastDigits, phone} from './words.js';

const RADIUS = 170;
const MAX_LABELS = 24;
const MAX_SHADED = 5_000;
const LAYOUT_STEPS = 250;
/** On a phone the drawing shrinks, so console.css enlarges its labels, and they must be short. */
const NARROW = matchMedia('(max-width: 800px)');

/** The members on a circle. Each pair has its smaller number first. Their triangles are shaded, unless there are too many. */
export function drawGroup(members, pairs, triangleCount) {
  const larger = d3.rollup(pairs, own => new Set(own.map(([, b]) => b)), ([a]) => a);
  const triangles = triangleCount > MAX_SHADED ? []
    : pairs.flatMap(([a, b]) => [...larger.get(b) ?? []].filter(c => larger.get(a).has(c)).map(c => [a, b, c]));
  const people = onCircle(members.map(number => ({number, kind: 'member'})));
  return draw(people, triangles, pairs.map(([source, target]) => ({source, target})));
}

/** One subscriber in the middle, with the circles of contacts who know each other falling into clumps. */
export function drawAround(centre, triangles) {
  const people = [...new Set(triangles.flat())].map(number =>
    (number === centre ? {number, fx: 0, fy: 0, kind: 'centre'} : {number, kind: 'contact'}));
  const touchesCentre = ({source, target}) => source.number === centre || target.number === centre;
  const springs = d3.forceLink(edgesOf(triangles)).id(person => person.number)
    .distance(edge => (touchesCentre(edge) ? RADIUS : RADIUS / 3));
  d3.forceSimulation(people).force('springs', springs).force('spread', d3.forceManyBody().strength(-250))
    .stop().tick(LAYOUT_STEPS);
  if (people.length <= MAX_LABELS) {
    // Few enough to label: on a circle the labels keep apart, and the layout's order keeps friends together.
    const contacts = d3.sort(people.filter(person => person.number !== centre), person => Math.atan2(person.y, person.x));
    return draw([...onCircle(contacts), people.find(person => person.number === centre)], triangles);
  }
  const scale = RADIUS / d3.max(people, person => Math.hypot(person.x, person.y));
  return draw(people.map(person => ({...person, x: person.x * scale, y: person.y * scale})), triangles);
}

function onCircle(people) {
  return people.map((person, i) => {
    const angle = (2 * Math.PI * (i + 0.5)) / people.length;
    return {...person, x: RADIUS * Math.sin(angle), y: -RADIUS * Math.cos(angle)};
  });
}

function edgesOf(triangles) {
  const pairs = triangles.flatMap(([a, b, c]) => [[a, b], [a, c], [b, c]]);
  return [...new Map(pairs.map(([source, target]) => [`${source} ${target}`, {source, target}])).values()];
}

function draw(people, triangles, links = edgesOf(triangles)) {
  const place = d3.index(people, person => person.number);
  const path = numbers => d3.line(number => place.get(number).x, number => place.get(number).y)(numbers);
  const crowded = people.length > MAX_LABELS;
  const svg = d3.create('svg').attr('viewBox', '-290 -195 580 390').classed('crowded', crowded)
    .attr('aria-label', `${links.length} links among ${people.length} subscribers`);
  const canvas = svg.append('g');
  svg.call(d3.zoom().scaleExtent([0.5, 8]).on('zoom', event => canvas.attr('transform', event.transform)));

  canvas.append('g').attr('class', 'faces').selectAll().data(triangles).join('path').attr('d', path);
  const edges = canvas.append('g').selectAll().data(links).join('path')
    .attr('class', 'edge').attr('d', edge => path([edge.source, edge.target]));
  const light = number => edges.classed('lit', edge => edge.source === number || edge.target === number);

  const dots = canvas.append('g').selectAll().data(people).join('a')
    .attr('class', person => `person ${person.kind}`)
    .attr('href', person => linkToNumber(person.number))
    .attr('transform', person => `translate(${person.x} ${person.y})`)
    .on('pointerenter focus', (event, person) => light(person.number))
    .on('pointerleave blur', () => light(null));
  dots.append('circle').attr('r', person => (person.kind === 'centre' ? 9 : crowded ? 3.5 : 6));
  dots.append('text').text(person => (NARROW.matches ? lastDigits : phone)(person.number))
    .attr('text-anchor', person => (person.x < 0 ? 'end' : 'start'))
    .attr('x', person => (person.x < 0 ? -12 : 12))
    .attr('y', person => 4 + (8 * person.y) / RADIUS);
  return svg.node();
}

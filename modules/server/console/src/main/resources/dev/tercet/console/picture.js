// The drawing of an alert: its members on a circle, and round them the outside contacts of those that are expanded.

import {element} from './dom.js';
import {linkToNumber} from './view.js';
import {lastDigits, phone} from './words.js';

/** Narrower than this, a label is a number's last digits. */
const WIDE_PX = 560;
const MAX_LABELLED_MEMBERS = 32;
const MAX_LABELLED_CONTACTS = 14;
const LABEL_HEIGHT_PX = 12;
const LAYOUT_STEPS = 120;

export class Picture {
  box = element('div', {id: 'picture'});
  #onChoose;
  #content = null;
  #moment = {stamp: Infinity, litSince: Infinity};
  #sizes = new ResizeObserver(() => this.#draw());

  constructor(onChoose) {
    this.#onChoose = onChoose;
    this.#sizes.observe(this.box);
  }

  static legend() {
    const keys = {fresh: 'New link', old: 'Older link', shared: 'Shared contact'};
    return element('ul', {className: 'legend'}, ...Object.entries(keys).map(([className, text]) => element('li', {className}, text)));
  }

  /** `contacts` maps each expanded member to its contacts outside the ring. */
  show(formation, contacts) {
    this.#content = {formation, contacts};
    this.#draw();
  }

  showAt(moment) {
    this.#moment = moment;
    const {stamp, litSince} = moment;
    const svg = d3.select(this.box);
    svg.selectAll('.pair').classed('later', edge => edge.stamp > stamp).classed('lit', edge => edge.stamp > litSince);
    svg.selectAll('.member').classed('later', member => member.joined > stamp);
  }

  close() {
    this.#sizes.disconnect();
  }

  #draw() {
    const {clientWidth: width, clientHeight: height} = this.box;
    if (!this.#content || !width) return;
    const svg = drawAlert({...this.#content, width, height});
    const light = number => svg.selectAll('.pair, .tie').classed('hovered', ({a, b}) => a === number || b === number);
    svg.selectAll('.member, .contact').on('pointerenter', (event, {number}) => light(number)).on('pointerleave', () => light(null));
    svg.selectAll('.member').on('click', (event, {number}) => this.#onChoose(number));
    svg.selectAll('.contact').on('click', (event, {number}) => location.assign(linkToNumber(number)));
    this.box.replaceChildren(svg.node());
    this.showAt(this.#moment);
  }
}

/** Draws in pixels, and not to scale, so that labels are as large on a phone as on a desk. */
export function drawAlert({formation, contacts = new Map(), width, height}) {
  const wide = width >= WIDE_PX;
  const label = wide ? phone : lastDigits;
  const reach = {x: width / 2 - (wide ? 125 : 58), y: height / 2 - 30};
  const radius = Math.max(40, Math.min(reach.x, reach.y) * (contacts.size ? 0.62 : 1));
  const members = formation.members.map((member, i, all) => {
    const angle = (2 * Math.PI * (i + 0.5)) / all.length;
    return {...member, x: radius * Math.sin(angle), y: -radius * Math.cos(angle)};
  });
  const outsiders = placeOutsiders(members, contacts, reach, radius);
  const place = d3.index([...members, ...outsiders], each => each.number);
  const line = ({a, b}) => `M${place.get(a).x} ${place.get(a).y}L${place.get(b).x} ${place.get(b).y}`;
  // A straight line to a shared contact could pass behind another member, and seem to come from there.
  const arc = ({a, b}) => {
    const [from, to] = [place.get(a), place.get(b)];
    return `M${from.x} ${from.y}Q${(from.x + to.x) * 0.4 + from.x * 0.65} ${(from.y + to.y) * 0.4 + from.y * 0.65} ${to.x} ${to.y}`;
  };
  const dotPx = Math.max(3, Math.min(13, (2.4 * radius) / members.length));

  const svg = d3.create('svg').attr('viewBox', [-width / 2, -height / 2, width, height]).attr('role', 'img')
    .attr('aria-label', `${formation.edges.length} pairs in touch among ${members.length} members`)
    .style('--ink', Math.min(0.8, Math.max(0.15, 3.6 / Math.sqrt(formation.edges.length))));
  svg.append('g').selectAll().data(outsiders.flatMap(({number, of}) => of.map(({number: a}) => ({a, b: number, shared: of.length > 1}))))
    .join('path').attr('class', tie => (tie.shared ? 'tie shared' : 'tie')).attr('d', tie => (tie.shared ? arc : line)(tie));
  svg.append('g').selectAll().data(formation.edges).join('path').attr('class', edge => (edge.stamp ? 'pair' : 'pair old')).attr('d', line);

  const addDots = (people, kind, px) => {
    const dots = svg.append('g').selectAll().data(people).join('g').attr('class', kind).attr('transform', ({x, y}) => `translate(${x} ${y})`);
    dots.append('circle').attr('r', px);
    dots.append('text').attr('class', 'label').text(({number}) => label(number))
      .attr('text-anchor', ({x}) => (Math.abs(x) < 1 ? 'middle' : x < 0 ? 'end' : 'start'))
      .attr('x', ({x, y}) => ((px + 6) * x) / Math.hypot(x, y))
      .attr('y', ({x, y}) => 4 + ((px + 9) * y) / Math.hypot(x, y));
    return dots;
  };
  const labelled = withRoomForLabels(outsiders, wide ? 105 : 50);
  addDots(outsiders, 'contact', 5).classed('shared', ({of}) => of.length > 1)
    .classed('unlabelled', outsider => !labelled.includes(outsider));
  addDots(members, 'member', dotPx).classed('expanded', ({number}) => contacts.has(number))
    .classed('unlabelled', members.length > MAX_LABELLED_MEMBERS || (contacts.size > 0 && dotPx >= 8))
    .filter(() => dotPx >= 8).append('text').attr('class', 'place').attr('y', 4).attr('text-anchor', 'middle').text(member => member.place);
  return svg;
}

/** Each goes on an outer ellipse, near the members that it is a contact of, and is then pushed clear of the others. */
function placeOutsiders(members, contacts, reach, radius) {
  const ties = members.flatMap(member => (contacts.get(member.number) ?? []).map(number => ({number, member})));
  const outsiders = d3.groups(ties, tie => tie.number).map(([number, own]) => ({number, of: own.map(tie => tie.member)}));
  const sector = Math.min(Math.PI * 0.8, (1.8 * Math.PI) / contacts.size);
  for (const fan of d3.group(outsiders, ({of}) => String(of.map(member => member.place))).values()) {
    const middle = Math.atan2(d3.sum(fan[0].of, member => member.y), d3.sum(fan[0].of, member => member.x));
    const apart = Math.min(0.22, sector / fan.length);
    // Shared contacts lie farthest out, so that their labels are clear of the rest.
    const out = fan[0].of.length > 1 ? 1 : 0.88;
    fan.forEach((outsider, i) => {
      const angle = middle + (i - (fan.length - 1) / 2) * apart;
      outsider.x = out * Math.min(reach.x, 2.2 * radius) * Math.cos(angle);
      outsider.y = out * reach.y * Math.sin(angle);
    });
  }
  const roomPx = ({of}) => (outsiders.length > MAX_LABELLED_CONTACTS && of.length === 1 ? 6 : 13);
  d3.forceSimulation(outsiders).force('apart', d3.forceCollide(roomPx))
    .force('x', d3.forceX(({x}) => x)).force('y', d3.forceY(({y}) => y)).stop().tick(LAYOUT_STEPS);
  return outsiders;
}

/** Shared contacts come first. The others get a label if they are few, and it would cover no other. */
function withRoomForLabels(outsiders, widthPx) {
  const covers = (a, b) => a.x * b.x > 0 && Math.abs(a.x - b.x) < widthPx && Math.abs(a.y - b.y) < LABEL_HEIGHT_PX;
  const labelled = [];
  for (const outsider of d3.sort(outsiders, ({of}) => -of.length)) {
    const wanted = outsider.of.length > 1 || outsiders.length <= MAX_LABELLED_CONTACTS;
    if (wanted && !labelled.some(other => covers(outsider, other))) labelled.push(outsider);
  }
  return labelled;
}

// A slider over the time in which a ring formed, above bars that show when its pairs made their first calls.

import {button, element} from './dom.js';
import {plural} from './words.js';

const STEPS = 100;
const BARS = 50;
const PLAY_STEP_MS = 50;
/** The slider starts this share of the ring's time before the first new edge, to show what was there before. */
const LEAD = 0.08;
const MIN_LEAD_MS = 500;
/** An edge is lit for this many steps after it appears. */
const LIT_STEPS = 8;

export class Timeline {
  box;
  #onMove;
  #formation;
  #stampAt;
  #timer = null;
  #play = button('', () => (this.#timer ? this.pause() : this.#start()), {id: 'play', ariaLabel: 'Replay how the links began'});
  #bars = element('div', {className: 'bars'});
  #slider = element('input', {id: 'moment', type: 'range', min: 0, max: STEPS, value: STEPS, ariaLabel: 'Moment'});
  #readout = element('output', {id: 'readout'});
  #ends = element('div', {className: 'ends'});

  /** `onMove` is given {stamp, litSince}. */
  constructor(onMove) {
    this.#onMove = onMove;
    this.#slider.oninput = () => {
      this.pause();
      this.#move();
    };
    this.box = element('div', {className: 'timeline'},
      this.#play, element('div', {className: 'track'}, this.#bars, this.#slider, this.#ends), this.#readout);
  }

  show(formation) {
    const {first, last, edges} = formation;
    const start = first - Math.max(MIN_LEAD_MS, LEAD * (last - first));
    this.#formation = formation;
    this.#stampAt = d3.scaleLinear([0, STEPS], [start, last]).interpolate(d3.interpolateRound);
    const barOf = edge => Math.ceil((BARS * (edge.stamp - start)) / (last - start)) - 1;
    const heights = d3.rollup(edges.filter(edge => edge.stamp), own => own.length, barOf);
    const tallest = d3.max(heights.values());
    this.#bars.replaceChildren(...d3.range(BARS).map(bar =>
      element('i', {style: `--share: ${(heights.get(bar) ?? 0) / tallest || 0}`})));
    const end = (stamp, withDate) => element('span', {}, formation.nameOf(stamp, {withDate}));
    this.#ends.replaceChildren(end(start, true), element('span', {}, 'new links'), end(last, d3.utcDay.count(start, last) > 0));
    this.#move();
  }

  pause() {
    clearInterval(this.#timer);
    this.#timer = null;
    this.#play.classList.remove('playing');
  }

  #start() {
    if (this.#slider.valueAsNumber === STEPS) this.#slider.value = 0;
    this.#play.classList.add('playing');
    this.#timer = setInterval(() => {
      this.#slider.stepUp();
      this.#move();
      if (this.#slider.valueAsNumber === STEPS) this.pause();
    }, PLAY_STEP_MS);
  }

  #move() {
    const step = this.#slider.valueAsNumber;
    const stamp = this.#stampAt(step);
    const time = this.#formation.nameOf(stamp, {withDate: d3.utcDay.count(this.#formation.first, this.#formation.last) > 0});
    const {pairs, triangles} = this.#formation.at(stamp);
    [...this.#bars.children].forEach((bar, i) => bar.classList.toggle('later', i >= (step * BARS) / STEPS));
    this.#readout.replaceChildren(
      element('strong', {}, `${time} UTC`),
      element('span', {}, `${plural(pairs, 'link')} · ${plural(triangles, 'triangle')}`));
    this.#slider.ariaValueText = time;
    this.#onMove({stamp, litSince: step === STEPS ? stamp : this.#stampAt(step - LIT_STEPS)});
  }
}

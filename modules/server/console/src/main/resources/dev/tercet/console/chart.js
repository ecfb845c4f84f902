import {element} from './dom.js';
import {brief, clock, whole} from './words.js';

const AXIS = {stroke: '#8b98ab', font: '11px system-ui', ticks: {show: false}, grid: {stroke: '#ffffff0d', width: 1}};

/** Lines over time, filling their box. A line is {label, colour, value(point)}; a point has a stamp, which `time` writes. */
export class Chart {
  #lines;
  #plot;
  #sizes;

  constructor(box, lines, time = clock) {
    const readout = element('div', {className: 'readout'});
    const read = ({cursor: {idx}, data}) => {
      readout.textContent = idx == null ? '' :
        [time(data[0][idx]), ...lines.map((line, i) => `${whole(data[i + 1][idx])} ${line.label}`)].join(' · ');
    };
    box.append(readout);
    this.#lines = lines;
    this.#plot = new uPlot({
      width: 0,
      height: 0,
      ms: 1,
      tzDate: stamp => uPlot.tzDate(new Date(stamp), 'Etc/UTC'),
      padding: [8, 24, 0, 0],
      legend: {show: false},
      cursor: {y: false, drag: {x: false}},
      scales: {y: {range: (plot, least, most) => [0, Math.max(1, most * 1.1)]}},
      axes: [
        {...AXIS, size: 22, space: 90, values: (plot, stamps) => stamps.map(stamp => time(stamp)).map((text, i, all) => (text === all[i - 1] ? '' : text))},
        {...AXIS, size: 44, space: 22, values: (plot, values) => values.map(brief)},
      ],
      series: [{}, ...lines.map(({colour}) => ({stroke: colour, fill: `${colour}1f`, width: 1.5, points: {show: false}}))],
      hooks: {setCursor: [read]},
    }, [[], ...lines.map(() => [])], box);
    this.#sizes = new ResizeObserver(() => this.#plot.setSize({width: box.clientWidth, height: box.clientHeight}));
    this.#sizes.observe(box);
  }

  show(points) {
    this.#plot.setData([points.map(point => point.stamp), ...this.#lines.map(line => points.map(line.value))]);
  }

  close() {
    this.#sizes.disconnect();
    this.#plot.destroy();
  }
}

// Whether all is well, and how much more the cluster can take, in plain words.
/* global d3 */

import {byId, element, update} from './dom.js';
import {lateSearch} from './freshness.js';
import {age, bytes, percent, plural} from './words.js';

/** With more of its capacity in use, a cluster is slow to catch up after a fault. */
const HIGH_USE_PERCENT = 50;
/** New machines take about this long to get. */
const SOON_S = 14 * 86_400;
const NAMED_NODES = 3;

const LIMITS = {processors: at => `Processors of ${at}`, counting: at => `Counting on ${at}`, link: at => `The link from ${at}`};
const roughly = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 2}).format;

const WORDS = {
  T: 'The moment up to which every call is counted. All answers are exact at T.',
  Capacity: `An estimate of the records a second that the cluster could take. Use under ${HIGH_USE_PERCENT}% of it, so that the cluster can catch up after a fault.`,
  Lane: 'A queue that saves a site’s incoming records, and holds them until they are counted.',
  Voter: 'A node that helps the sites agree on T. Most voters must be in reach.',
  Part: 'A share of the links, and of the subscribers’ counts. Each has a copy at another site.',
};

const glossary = element('details', {}, element('summary', {className: 'quiet'}, 'What the words on this page mean'),
  ...Object.entries(WORDS).map(([word, meaning]) => element('p', {}, element('strong', {}, `${word}: `), meaning)));
const findings = element('div');
byId('health').append(findings, glossary);

export function showHealth(status) {
  const {capacity, disk, memory} = status.headroom;
  const [health, headline, detail] = judge(status);
  const fullest = d3.max(status.buffers, buffer => buffer.bytes / buffer.limit_bytes) ?? 0;
  const facts = {
    'Capacity in use': capacity ? `${capacity.used_percent}% of ${capacity.at_least ? 'at least' : 'about'} ${roughly(capacity.records_per_s)}/s`
      : status.shortages.length ? 'None is left' : 'Not known until more records come',
    'Limited by': capacity ? LIMITS[capacity.limited_by](capacity.at) : 'Not known',
    'Fullest queue': percent(fullest),
    'Least disk free': bytes(d3.min(status.nodes.filter(node => node.up), node => node.disk_free_bytes) ?? 0),
    'Disk lasts': lasts(disk),
    'Memory lasts': lasts(memory),
  };
  update(findings, [
    element('p', {className: `headline dot ${health}`}, headline),
    element('p', {}, detail),
    element('dl', {}, ...Object.entries(facts).map(([name, value]) => element('div', {}, element('dt', {}, name), element('dd', {}, value)))),
  ]);
}

const lasts = supply => supply ? `${age(1000 * supply.seconds_left)} on ${supply.node}` : 'No trend seen';

export const showUnknownHealth = () => update(findings, [element('p', {className: 'headline dot down'}, 'The cluster’s health is not known')]);

/** The worst that holds, as its colour, a headline and a sentence. */
function judge(status) {
  const {state, now, watermark, shortages, redundant, nodes, sites, links, headroom} = status;
  const retired = sites.filter(site => site.retired).map(site => site.name);
  const isRetired = name => retired.includes(name);
  const down = nodes.filter(node => !node.up && !isRetired(node.site));
  const cut = new Set(links.filter(({up, from, to}) => !up && !isRetired(from) && !isRetired(to)).map(({from, to}) => [from, to].sort().join('–')));
  const names = down.map(node => node.name);
  // A missing node is the likeliest cause of all the rest, and the first thing to mend.
  const missing = down.length ? `${down.length > NAMED_NODES ? plural(down.length, 'node') : names.join(', ')} ${down.length > 1 ? 'are' : 'is'} down or out of reach. ` : '';
  const mend = down.length ? `Start or replace ${names.join(', ')}. ` : '';
  const search = lateSearch(status);
  if (state === 'frozen') return ['down', `${missing}Counting has stopped`, `Answers are exact, but ${age(now - watermark)} old. What it waits for is listed under the map.`];
  if (shortages.length) return ['down', `${missing}Some records are being refused`, `${mend}Their senders must send them again. What is short is listed under the map.`];
  if (state === 'lagging') return ['degraded', `${missing}Counting is behind`, `${mend}Answers are exact, but ${age(now - watermark)} old. `
    + `Records beyond what the cluster can count are refused, and their senders must send them again.${mend ? '' : ' If this lasts, send less or add machines.'}`];
  if (down.length) return ['degraded', `${missing}Counting goes on without ${plural(down.length, 'node')}`,
    `${mend}Answers are exact and current, but another failure could stop them.`];
  if (cut.size) return ['degraded', `Counting goes on without ${plural(cut.size, 'link')}`,
    `Answers are exact and current, but a site that loses all its links stops them. Have the network checked: ${[...cut].join(', ')}.`];
  if (retired.length) return ['degraded', `Counting goes on without ${plural(retired.length, 'retired site')}`,
    `Answers are exact and current, but no records are taken at ${retired.join(', ')}. Send those to another site.${redundant ? '' : ' Spare copies are still missing.'}`];
  if (search) return ['degraded', search.headline, search.detail];
  if (!redundant) return ['degraded', 'Spare copies are being made', 'Answers are exact and current. Until the copies are done, a failure could stop them.'];
  const ending = ['disk', 'memory'].find(name => headroom[name] && headroom[name].seconds_left < SOON_S);
  if (ending) return ['degraded', `A node is running out of ${ending}`, `At its recent pace, it lasts ${lasts(headroom[ending])}. Add machines, or keep links for less time.`];
  if (headroom.capacity?.used_percent > HIGH_USE_PERCENT) return ['degraded', 'There is little reserve', 'Answers are current, but a rise in traffic or a lost node would make them late.'];
  return ['healthy', 'All is well', 'Every node is up, answers are current, and everything has a spare copy.'];
}

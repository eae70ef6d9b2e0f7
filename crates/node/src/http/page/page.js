// Draws GET /cluster once a second. The node judges; this only draws, and remembers three minutes.

// A browser refuses to fetch from a relative address if the page's own has a password in it.
const CLUSTER_URL = new URL('cluster', location.origin + location.pathname);
const INTERVAL_MS = 1000;
const HISTORY_MS = 180_000;
// The least width of a lane that shows a mark, and of one that shows words.
const LANE_PX = 18;
const ROOMY_LANE_PX = 190;
const HEALING_ROWS = 4;
const UNCLAIMED_ROWS = 8;
const SHARD_ROWS = 10;
const USER_ROWS = 8;
const STATES = {
  'open': ['', 'open'],
  'log-only': ['', 'keeping the log'],
  'loading': ['R', 'loading'],
  'closed': ['–', 'closed'],
  'healing': ['↑', 'healing'],
  'starting': ['S', 'starting'],
  'leaving': ['L', 'leaving'],
  'unseen': ['?', 'no report'],
  'cut-off': ['!', 'cut off'],
  'down': ['×', 'down'],
};

const samples = [];

// Text from the cluster only ever becomes text nodes and attribute values.
function build(element, { style = {}, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children.flat(Infinity));
  return element;
}
const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  build(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
const byId = id => document.getElementById(id);
const fill = (id, ...children) => byId(id).replaceChildren(...children.flat(Infinity));

const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const count = number => compact.format(Math.round(number)).replace('K', 'k');
const percent = share => `${Math.floor(share * 100)}%`;
const row = (tag, cells) => html('tr', {}, cells.map(cell => html(tag, {}, cell)));
const place = ({ slot }) => slot < 16384 ? `slot ${slot}` : `database ${1 + Math.floor((slot - 16384) / 1024)}`;
const toneOf = regionIndex => `r${regionIndex % 6}`;

function span(ms) {
  if (ms === null) return '–';
  if (ms < 0.1) return '<0.1 ms';
  if (ms >= 7_200_000) return `${Math.round(ms / 3_600_000)} h`;
  if (ms >= 120_000) return `${Math.round(ms / 60_000)} min`;
  return ms < 1000 ? `${ms.toFixed(ms < 10 ? 1 : 0)} ms` : `${(ms / 1000).toFixed(1)} s`;
}

function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${(size / 1024 ** power).toFixed(power ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

function drawHeader(cluster) {
  const writable = cluster.shards.filter(shard => shard.spare !== null).length;
  showHealth(cluster.health, cluster.findings[0]?.title ?? 'Healthy');
  fill('cluster', cluster.cluster);
  fill('totals', Object.entries({
    'shards writable': `${writable} / ${cluster.shards.length}`,
    'nodes up': `${cluster.nodes_answering} / ${cluster.nodes}`,
    ...Object.keys(cluster.free_spares).length && { 'free spares': sum(Object.values(cluster.free_spares), Number).toString() },
    'ops/s': count(sum(cluster.regions, region => region.ops_per_s)),
    'keys': count(cluster.keys),
    'data': bytes(cluster.used_bytes),
    'unclaimed': count(cluster.unclaimed),
  }).map(([name, value]) => html('div', {}, html('dd', {}, value), html('dt', {}, name))));
}

function showHealth(tone, text) {
  byId('health').className = `pill ${tone}`;
  fill('health', text);
  document.title = `${text} · Waybill`;
}

function drawMap({ regions, links, shards, clocks }) {
  // On an ellipse, turned so that four regions sit in the corners.
  const reach = regions.length === 1 ? 0 : regions.length === 4 ? Math.SQRT2 : 1;
  const places = new Map(regions.map((region, index) => {
    const angle = 2 * Math.PI * (index - 0.5) / regions.length;
    return [region.name, [210 + 144 * reach * Math.sin(angle), 145 - 108 * reach * Math.cos(angle)]];
  }));
  const lines = [], tags = [];
  for (const link of links) {
    const [[x1, y1], [x2, y2]] = link.regions.map(name => places.get(name));
    const down = link.pairs - link.pairs_up;
    const tone = link.pairs_up === 0 ? 'critical' : down || link.pairs_fallen_back ? 'warning' : 'healthy';
    const text = link.pairs_up === 0 ? 'down' : down ? `${down} of ${link.pairs} down`
      : span(link.round_trip_ms) + (link.pairs_fallen_back ? ' on TCP' : '');
    // Links through the middle would otherwise all put their labels there.
    const along = Math.hypot((x1 + x2) / 2 - 210, (y1 + y2) / 2 - 145) < 1 ? 0.3 : 0.5;
    const [x, y, width] = [x1 + (x2 - x1) * along, y1 + (y2 - y1) * along, 12 + 6.4 * text.length];
    lines.push(svg('line', { class: `link ${tone}`, x1, y1, x2, y2 }));
    tags.push(
      svg('rect', { class: 'tag', x: x - width / 2, y: y - 9, width, height: 18, rx: 9 }),
      svg('text', { class: tone === 'healthy' ? '' : `toned ${tone}`, x, y }, text));
  }
  const lanes = shards.flatMap(shard => shard.lanes);
  const boxes = regions.map(region => {
    const [x, y] = places.get(region.name);
    const [tone, text] = regionState(region, lanes.filter(lane => lane.region === region.name));
    return svg('g', { class: tone },
      svg('rect', { class: 'region', x: x - 62, y: y - 27, width: 124, height: 54, rx: 10 }),
      svg('text', { class: 'name', x, y: y - 9 }, region.name),
      svg('text', { class: 'toned', x, y: y + 11 }, text));
  });
  fill('map', lines, tags, boxes);
  fill('clocks', clocks.error_ms === null ? '' : `clock error ${span(clocks.error_ms)}, wall clocks within ${span(clocks.wall_offset_ms)}`);
}

function regionState(region, lanes) {
  const open = `${region.lanes_open} / ${region.lanes} lanes open`;
  if (region.lanes_open === region.lanes) return ['healthy', open];
  if (lanes.every(lane => lane.state === lanes[0].state)) return [lanes[0].state, STATES[lanes[0].state][1]];
  return [lanes.some(lane => lane.state === 'healing') ? 'healing' : 'warning', open];
}

/** A round step that cuts 0..top into at most five. */
function stepFor(top) {
  const power = 10 ** Math.floor(Math.log10(top / 5));
  return [1, 2, 5, 10].map(digit => digit * power).find(step => step * 5 >= top);
}

/** One line for each region. A null leaves a gap. Stacked lines add up to the cluster's total. */
function drawChart(id, field, format, isStacked) {
  const [left, right, top, bottom] = [38, 416, 8, 202];
  const now = samples.at(-1);
  const shown = Math.max(60_000, now.time - samples[0].time);
  const x = time => right - (right - left) * (now.time - time) / shown;
  const height = (sample, index) => isStacked
    ? sum(sample.regions.slice(0, index + 1), region => region[field])
    : sample.regions[index][field];
  const values = samples.flatMap(sample => sample.regions.map((_, index) => height(sample, index)))
    .filter(value => value !== null).sort((a, b) => a - b);
  // One wild latency must not flatten three minutes of the others, so it is drawn at the top edge.
  const limit = isStacked ? Infinity : 5 * values[Math.floor(values.length * 0.9)];
  const highest = values.length ? Math.max(5, Math.min(values.at(-1), limit)) : 5;
  const step = stepFor(highest * 1.05);
  const steps = Math.ceil(highest * 1.05 / step);
  const y = value => bottom - (bottom - top) * Math.min(1, value / (steps * step));

  const scale = Array.from({ length: steps + 1 }, (_, line) => [
    svg('line', { class: 'rule', x1: left, x2: right, y1: y(line * step), y2: y(line * step) }),
    svg('text', { class: 'scale', x: left - 6, y: y(line * step) }, count(line * step))]);
  const times = [];
  for (let ago = 0; ago <= shown; ago += shown > 90_000 ? 30_000 : 15_000) {
    times.push(svg('text', { class: ago ? '' : 'scale', x: x(now.time - ago), y: 221 }, ago ? `−${ago / 1000} s` : 'now'));
  }
  const troubles = samples.slice(1).flatMap((sample, index) => sample.health === 'healthy' ? [] : [svg('rect', {
    class: `trouble ${sample.health}`, x: x(samples[index].time), y: bottom + 3, height: 4,
    width: x(sample.time) - x(samples[index].time) + 0.5,
  })]);
  const series = now.regions.map((_, index) => {
    const point = (sample, of) => `${x(sample.time)},${y(height(sample, of))}`;
    const line = samples.map((sample, at) => {
      if (height(sample, index) === null) return '';
      return (at > 0 && height(samples[at - 1], index) !== null ? 'L' : 'M') + point(sample, index) + 'h0';
    }).join('');
    const floor = () => samples.map(sample => 'L' + point(sample, index - 1)).reverse().join('');
    return svg('g', { class: toneOf(index) },
      isStacked ? svg('path', { class: 'area', d: line + floor() }) : [],
      svg('path', { class: 'series', d: line }));
  });
  fill(id, scale, times, troubles, series.reverse());
  fill(`${id}-key`, now.regions.map((region, index) =>
    html('li', {}, html('i', { class: `dot ${toneOf(index)}` }), region.name, html('b', {}, format(region[field])))));
}

function drawLanes({ regions, shards }) {
  const room = Math.max(LANE_PX, byId('lanes').clientWidth - 72);
  const isRoomy = shards.length * ROOMY_LANE_PX <= room;
  const columns = Math.ceil(shards.length / Math.ceil(shards.length / Math.floor(room / LANE_PX)));
  const blocks = [];
  for (let first = 0; first < shards.length; first += columns) {
    const block = shards.slice(first, first + columns);
    const heads = block.map(({ shard, spare }) => html('span', { class: spare === null ? 'quiet stopped' : 'quiet' },
      isRoomy ? `shard ${shard}${spare === null ? ' has stopped' : ''}`
        : room / columns >= 30 || shard % 5 === 0 ? shard : spare === null ? '•' : ''));
    const rows = regions.map(region => [
      html('span', {}, region.name),
      block.map(shard => laneCell(shard, shard.lanes.find(lane => lane.region === region.name), isRoomy))]);
    const style = { 'grid-template-columns': `72px repeat(${columns}, minmax(8px, 1fr))` };
    blocks.push(html('div', { class: 'block', style }, html('span', {}), heads, rows));
  }
  fill('lanes', blocks);
  const lanes = shards.flatMap(shard => shard.lanes);
  fill('lanes-key', Object.entries(STATES).flatMap(([state, [mark, name]]) => {
    const number = lanes.filter(lane => lane.state === state).length;
    return number ? [html('li', {}, html('span', { class: `cell ${state}` }, mark), name, html('b', {}, number))] : [];
  }));
}

function laneCell(shard, lane, isRoomy) {
  if (!lane) return html('span', {});
  const [mark, name] = STATES[lane.state];
  const facts = [name];
  if (lane.term !== null) facts.push(`term ${lane.term}`);
  if (lane.lag_ms !== null) facts.push(`lag ${span(lane.lag_ms)}`);
  const title = `${lane.node}: ${facts.join(', ')}\nshard ${shard.shard}: ${count(shard.keys)} keys, ${bytes(shard.used_bytes)}`;
  const style = { '--done': percent(lane.healed ?? 0) };
  return html('span', { class: `cell ${lane.state}`, title, style }, isRoomy ? facts.join(' · ') : mark);
}

function drawHealing({ shards }) {
  const healing = shards.flatMap(shard => shard.lanes).filter(lane => lane.healed !== null);
  byId('healing-section').hidden = healing.length === 0;
  fill('healing-count', healing.length > HEALING_ROWS ? `the slowest ${HEALING_ROWS} of ${healing.length}` : '');
  fill('healing', healing.sort((a, b) => a.healed - b.healed).slice(0, HEALING_ROWS).map(lane => [
    html('span', {}, lane.node),
    html('div', { class: 'bar', style: { '--done': percent(lane.healed) } }),
    html('span', {}, percent(lane.healed)),
    html('span', { class: 'quiet' }, lane.healing)]));
}

function drawFindings({ findings }) {
  const items = findings.map(finding => html('li', { class: finding.severity },
    html('b', {}, finding.title),
    finding.details.map(detail => html('p', {}, detail)),
    html('p', { class: 'quiet' }, finding.advice)));
  fill('findings', items.length ? items : html('li', { class: 'healthy' }, 'Nothing. Every lane is open and up to date.'));
}

function drawQueues({ queues }) {
  const cell = (number, attributes = {}) => html('td', attributes, number === null ? '–' : count(number));
  byId('queues-section').hidden = queues.length === 0;
  fill('queues',
    row('th', ['queue', 'kind', 'shard', 'jobs/s', 'waiting', 'oldest', 'taken', 'delayed', 'dead']),
    queues.map(queue => html('tr', {},
      [queue.name + (queue.database ? ` (db ${queue.database})` : ''), queue.kind, queue.shard].map(text => html('td', {}, text)),
      cell(queue.per_s), cell(queue.waiting), html('td', {}, span(queue.oldest_ms)),
      cell(queue.taken), cell(queue.delayed), cell(queue.dead, { class: queue.dead ? 'warning' : '' }))));
}

function drawUnclaimed({ unclaimed, unclaimed_lists }) {
  const shown = unclaimed_lists.slice(0, UNCLAIMED_ROWS);
  const more = unclaimed - sum(shown, list => list.jobs);
  byId('unclaimed-section').hidden = shown.length === 0;
  fill('unclaimed',
    row('th', ['list', 'jobs', 'first popped', 'through']),
    shown.map(list => row('td', [`a list in shard ${list.shard}${list.database ? `, database ${list.database}` : ''}`, count(list.jobs), `${span(list.age_ms)} ago`, list.node])),
    more > 0 ? row('td', ['other lists', count(more), '', '']) : []);
}

function drawShards({ shards, load }) {
  const rate = shard => load.shards[shard.shard] ?? { reads: 0, writes: 0 };
  const total = shard => rate(shard).reads + rate(shard).writes;
  const top = value => [...shards].sort((a, b) => value(b) - value(a)).slice(0, SHARD_ROWS / 2);
  const isLong = shards.length > SHARD_ROWS;
  const shown = isLong ? [...new Set([...top(total), ...top(shard => shard.used_bytes)])] : shards;
  fill('shards-count', isLong ? `the busiest and the largest of ${shards.length} shards` : '');
  fill('shards',
    row('th', ['shard', 'slots', 'keys', 'data', 'of limit', 'reads/s', 'writes/s']),
    shown.map(shard => row('td', [shard.shard, shard.slots, count(shard.keys), bytes(shard.used_bytes),
      percent(shard.used_bytes / Math.max(1, shard.max_bytes)), count(rate(shard).reads), count(rate(shard).writes)])));
}

function drawMoves({ moves }) {
  byId('moves-section').hidden = moves.length === 0;
  fill('moves', moves.slice(0, SHARD_ROWS).map(move => {
    const isCopying = move.step === 'copying';
    const done = percent(isCopying ? move.copied_bytes / Math.max(1, move.total_bytes) : 1);
    return [
      html('span', {}, `shard ${move.from} to ${move.to}`),
      html('div', { class: 'bar', style: { '--done': done } }),
      html('span', {}, done),
      html('span', { class: 'quiet' }, `${move.slots} slots, ${isCopying ? bytes(move.total_bytes) : move.step.replace('-', ' ')}`)];
  }));
}

function drawHottest({ load }) {
  const line = (what, hot) => row('td', [what, hot.shard, count(hot.rate.reads), count(hot.rate.writes)]);
  fill('hottest',
    row('th', ['slot or key', 'shard', 'reads/s', 'writes/s']),
    load.slots.map(hot => line(place(hot), hot)),
    load.keys.map(hot => line(hot.name ?? `a key in ${place(hot)}`, hot)));
}

function drawTeams({ users, databases, load }) {
  const share = ratio => `${(ratio * 100).toFixed(ratio < 0.1 ? 1 : 0)}%`;
  const flagged = (number, tone) => html('td', { class: number ? tone : '' }, count(Math.ceil(number)));
  fill('users',
    row('th', ['user', 'commands/s', 'in/s', 'out/s', 'work', 'share', 'slowed/s', 'refused/s']),
    users.filter((user, rank) => rank < USER_ROWS || user.slowed_per_s).map(user => html('tr', {},
      [user.name, count(user.commands_per_s), bytes(user.received_bytes_per_s), bytes(user.sent_bytes_per_s),
        share(user.work), user.share === null ? '–' : share(user.share)].map(text => html('td', {}, text)),
      flagged(user.slowed_per_s, 'warning'), flagged(user.refused_per_s, 'critical'))));
  byId('costly-section').hidden = load.costly.length === 0;
  fill('costly',
    row('th', ['key', 'shard', 'user', 'work']),
    load.costly.map(key => row('td', [key.name ?? `a key in ${place(key)}`, key.shard, key.user, share(key.work)])));
  byId('databases-section').hidden = databases.every(it => it.database === 0 && it.cap_bytes === null);
  fill('databases',
    row('th', ['database', 'keys', 'data', 'cap', 'of cap']),
    databases.map(it => html('tr', {},
      [it.database, count(it.keys), bytes(it.bytes), it.cap_bytes === null ? '–' : bytes(it.cap_bytes)].map(text => html('td', {}, text)),
      html('td', { class: it.is_full ? 'warning' : '' }, it.cap_bytes === null ? '–' : percent(it.most_bytes_in_a_shard / it.cap_bytes)))));
}

function drawClients({ regions }) {
  const heads = ['region', 'clients', 'pops/s', 'pop p50', 'pop p99', 'write p99', 'read p99', 'errors/s', 'held'];
  fill('regions',
    html('tr', {}, heads.map(head => html('th', {}, head))),
    regions.map((region, index) => html('tr', {},
      html('td', {}, html('i', { class: `dot ${toneOf(index)}` }), ` ${region.name}`),
      [region.clients, region.pops_per_s].map(number => html('td', {}, count(number))),
      [region.pop_p50_ms, region.pop_p99_ms, region.write_p99_ms, region.read_p99_ms].map(ms => html('td', {}, span(ms))),
      html('td', { class: region.errors_per_s ? 'critical' : '' }, count(Math.ceil(region.errors_per_s))),
      html('td', {}, region.held_bytes ? bytes(region.held_bytes) : '–'))));
}

function drawLinks({ links }) {
  const share = (value, digits) => value === null ? '–' : `${(value * 100).toFixed(digits)}%`;
  byId('links-section').hidden = links.length === 0;
  fill('links',
    row('th', ['link', 'round trip', 'lost', 'repaired/s', "parity's bytes", 'fallen back to TCP']),
    links.map(link => row('td', [link.regions.join(':'), span(link.round_trip_ms), share(link.loss, 2),
      link.repaired_per_s.toFixed(1), share(link.parity_share, 0),
      link.pairs_fallen_back ? `${link.pairs_fallen_back} of ${link.pairs}` : '–'])));
}

function drawWaits({ regions }) {
  fill('waits',
    html('tr', {}, ['region', 'head start', 'reads that waited', 'their mean wait'].map(head => html('th', {}, head))),
    regions.map(region => html('tr', {},
      html('td', {}, region.name),
      html('td', {}, span(region.head_start_ms)),
      html('td', {}, region.reads_waited === null ? '–' : `${(region.reads_waited * 100).toFixed(1)}%`),
      html('td', {}, span(region.read_wait_ms)))));
}

function draw(cluster) {
  const time = performance.now();
  samples.push({ time, regions: cluster.regions, health: cluster.health });
  const isOld = sample => time - sample.time > HISTORY_MS || sample.regions.length !== cluster.regions.length;
  while (isOld(samples[0])) samples.shift();
  [drawHeader, drawMap, drawLanes, drawShards, drawMoves, drawHottest, drawHealing, drawFindings, drawUnclaimed,
    drawQueues, drawTeams, drawClients, drawLinks, drawWaits].forEach(part => part(cluster));
  drawChart('throughput', 'ops_per_s', count, true);
  drawChart('latency', 'pop_p99_ms', span, false);
}

async function refresh() {
  const began = performance.now();
  const cluster = await fetch(CLUSTER_URL, { signal: AbortSignal.timeout(5000) })
    .then(response => response.json()).catch(() => null);
  setTimeout(refresh, INTERVAL_MS - (performance.now() - began));
  document.body.classList.toggle('stale', !cluster);
  if (cluster) draw(cluster);
  else showHealth('critical', 'This node does not answer: open the page on another');
}

refresh();

// Tries BullMQ's other features, with the workers in another region than the client.

import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { FlowProducer, Queue, QueueEvents, UnrecoverableError, Worker } from 'bullmq';

const near = { connection: { url: process.env.REDIS_URL } };
const far = { connection: { url: process.env.WORKER_URL } };
const BACKLOG = 10000;

async function until(isDone) {
  while (!(await isDone())) await sleep(200);
}

async function fill(queue, count, opts = {}) {
  for (let added = 0; added < count; added += 1000) {
    const jobs = Array.from({ length: Math.min(1000, count - added) }, (_, n) => ({ name: 'job', data: { n }, opts }));
    await queue.addBulk(jobs);
  }
}

// Each gets a queue of its own, and a function that starts a worker on it.
const features = {
  async 'results, progress and logs'(queue, work) {
    const events = new QueueEvents(queue.name, near);
    await events.waitUntilReady();
    let progress;
    events.on('progress', ({ data }) => (progress = data));
    work(async job => {
      await job.updateProgress({ done: 0.5 });
      await job.log('halfway');
      return job.data.text.length;
    });
    const job = await queue.add('job', { text: 'é'.repeat(1 << 20) });
    assert.equal(await job.waitUntilFinished(events), 1 << 20);
    await until(() => progress?.done === 0.5);
    assert.deepEqual(await queue.getJobLogs(job.id), { logs: ['halfway'], count: 1 });
  },

  async flows(queue, work) {
    const node = (name, children, opts) => ({ name, queueName: queue.name, children, opts });
    const leaves = [node('leaf'), node('leaf'), node('bad', [], { ignoreDependencyOnFailure: true })];
    const flows = new FlowProducer(near);
    const { job } = await flows.add(node('root', [node('branch', leaves), node('leaf')]));
    work(async job => {
      if (job.name === 'bad') throw new UnrecoverableError('bad');
      return Object.values(await job.getChildrenValues()).reduce((a, b) => a + b, 1);
    });
    await until(() => job.isCompleted());
    assert.equal((await queue.getJob(job.id)).returnvalue, 5);
    assert.equal((await flows.getFlow({ id: job.id, queueName: queue.name })).children.length, 2);
  },

  async 'job schedulers'(queue, work) {
    const runs = { every: 0, cron: 0 };
    await queue.upsertJobScheduler('every', { every: 1000 });
    await queue.upsertJobScheduler('cron', { pattern: '*/2 * * * * *' });
    work(async job => runs[job.name]++);
    await until(() => runs.every >= 3 && runs.cron >= 2);
    assert.equal((await queue.getJobSchedulers()).length, 2);
    assert.ok(await queue.removeJobScheduler('every'));
  },

  async priorities(queue, work) {
    for (const priority of [3, 2097151, 1, 2]) await queue.add('job', {}, { priority, jobId: `p${priority}` });
    await (await queue.getJob('p3')).changePriority({ priority: 4 });
    assert.deepEqual(await queue.getCountsPerPriority([3, 4]), { 3: 0, 4: 1 });
    const order = [];
    work(async job => order.push(job.id));
    await until(() => order.length === 4);
    assert.deepEqual(order, ['p1', 'p2', 'p3', 'p2097151']);
  },

  async deduplication(queue) {
    for (const opts of [{ jobId: 'same' }, { deduplication: { id: 'same', ttl: 600000 } }]) {
      await Promise.all([queue, new Queue(queue.name, far)].map(queue => queue.add('job', {}, opts)));
    }
    assert.equal(await queue.count(), 2);
  },

  async 'rate limits and global concurrency'(queue, work) {
    await queue.setGlobalConcurrency(1);
    await fill(queue, 6);
    let running = 0;
    const starts = [];
    const perform = async () => {
      starts.push(Date.now());
      assert.equal(++running, 1);
      await sleep(50);
      running--;
    };
    for (const _ of [1, 2]) work(perform, { concurrency: 3, limiter: { max: 2, duration: 3000 } });
    await until(async () => (await queue.getCompletedCount()) === 6);
    assert.ok(starts[5] - starts[0] > 3000);
  },

  async 'pausing, promoting and retrying'(queue, work) {
    await queue.pause();
    const job = await queue.add('job', {}, { delay: 3600000 });
    await job.changeDelay(7200000);
    await job.promote();
    let attempts = 0;
    const worker = work(async () => assert.ok(attempts++));
    await sleep(1000);
    assert.equal(attempts, 0);
    await queue.resume();
    await until(() => job.isFailed());
    await job.retry();
    await until(() => job.isCompleted());
    await worker.close();
  },

  async 'stalled jobs'(queue, work) {
    const job = await queue.add('job', {});
    const options = { lockDuration: 3000, stalledInterval: 1000 };
    assert.equal((await new Worker(queue.name, null, { ...far, ...options }).getNextJob('token')).id, job.id);
    work(async () => {}, options);
    await until(() => job.isCompleted());
  },

  async 'counts and metrics'(queue, work) {
    await fill(queue, 20, { removeOnComplete: { count: 5, age: 3600 } });
    work(async () => {}, { concurrency: 10, metrics: { maxDataPoints: 10 } });
    await until(async () => (await queue.getMetrics('completed')).meta.count === 20);
    assert.deepEqual(await queue.getJobCounts('waiting', 'completed'), { waiting: 0, completed: 5 });
    assert.equal((await queue.getJobs(['completed'])).length, 5);
    assert.match(await queue.exportPrometheusMetrics(), /state="completed"} 5/);
    // CLIENT LIST shows only the connections of the node that is asked.
    await until(async () => (await new Queue(queue.name, far).getWorkers()).length === 1);
  },

  async 'obliterating a backlog'(queue) {
    await fill(queue, BACKLOG);
    await queue.obliterate();
    assert.equal(await queue.count(), 0);
  },

  async 'draining 5,000 jobs'(queue) {
    await fill(queue, 5000);
    await queue.drain();
    assert.equal(await queue.count(), 0);
  },

  async 'cleaning a backlog, 1,000 jobs at a time'(queue) {
    await fill(queue, BACKLOG);
    while ((await queue.clean(0, 1000, 'wait')).length > 0);
    assert.equal(await queue.count(), 0);
  },

  async 'promoting a backlog'(queue) {
    await fill(queue, BACKLOG, { delay: 3600000 });
    await queue.promoteJobs();
    assert.equal(await queue.getWaitingCount(), BACKLOG);
  },

  async 'a backlog that falls due at once'(queue, work) {
    await fill(queue, BACKLOG, { delay: 1 });
    for (let n = 0; n < 10; n++) work(async () => {}, { concurrency: 50 });
    await until(async () => (await queue.getCompletedCount()) === BACKLOG);
  },

  async 'adding 5,000 jobs in one call'(queue) {
    await queue.addBulk(Array.from({ length: 5000 }, () => ({ name: 'job', data: {} })));
    assert.equal(await queue.count(), 5000);
  },

  async 'a flow of 1,000 children'(queue) {
    const children = Array.from({ length: 1000 }, () => ({ name: 'child', queueName: queue.name }));
    const { job } = await new FlowProducer(near).add({ name: 'root', queueName: queue.name, children });
    assert.equal(await queue.getWaitingCount(), 1000);
    await job.remove();
    assert.equal(await queue.count(), 0);
  },
};

async function attempt([name, feature], number) {
  const queue = new Queue(`features-${number}`, near);
  const { promise: failure, reject } = withRejection();
  const work = (perform, options) => new Worker(queue.name, perform, { ...far, ...options }).on('error', reject);
  setTimeout(() => reject(new Error('gave up waiting')), 180000);
  try {
    await Promise.race([feature(queue, work), failure]);
    console.log(`ok ${name}`);
  } catch (error) {
    console.log(`FAILED ${name}: ${error.message}`);
    process.exitCode = 1;
  }
}

function withRejection() {
  let reject;
  return { promise: new Promise((_, given) => (reject = given)), reject };
}

await Promise.all(Object.entries(features).map(attempt));
process.exit();

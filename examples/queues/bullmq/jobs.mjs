// BullMQ: `node jobs.mjs work` or `node jobs.mjs produce`. ../README.md describes the job.

import { appendFileSync, existsSync, writeFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { Queue, Worker } from 'bullmq';

const { REDIS_URL, JOB_FOLDER, REGION } = process.env;
const connection = { url: REDIS_URL };

function record(event, name) {
  appendFileSync(`${JOB_FOLDER}/events`, `${event} ${name} ${REGION} ${Date.now() / 1000}\n`);
}

async function perform({ name }) {
  if (name.startsWith('retried') && !existsSync(`${JOB_FOLDER}/${name}`)) {
    writeFileSync(`${JOB_FOLDER}/${name}`, '');
    record('failed', name);
    throw new Error('the first attempt fails');
  }
  record('ran', name);
  return name;
}

async function enqueue(queue, name) {
  const delay = name.startsWith('delayed') ? 2000 : 0;
  try {
    await queue.add(name, {}, { delay, attempts: 2, backoff: 1000 });
    record('queued', name);
  } catch (error) {
    console.error(name, error.message);
    record('error', name);
  }
}

const complain = error => console.error(error.message);

if (process.argv[2] === 'work') {
  new Worker('example', perform, { connection, concurrency: 10 }).on('error', complain);
} else {
  const queue = new Queue('example', { connection }).on('error', complain);
  createInterface({ input: process.stdin }).on('line', name => enqueue(queue, name));
}
